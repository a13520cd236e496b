# A range that went back to the old HSS kept its registrations

**Found by.** An independent tester of relays and migrations, a model, who also suspected the notices.

**How it showed.** A phone registered here, its range was routed back, and it moved. Once the range had come here again, SRRs named the MME
that it had left, and its deletion was sent there alone. And while the range was away, a change or a deletion here sent IDRs and CLRs for
phones that the old HSS served.

**Cause.** Nothing ended a registration when its IMSI was routed away, and notices never looked at the routes.

**Options.** None was measured.

| Drop the registrations | Verdict |
|---|---|
| At the Reset after the range has returned | Too late, since SRRs are wrong until then. It also drops true ones: each agent has its own round, and the command may be repeated. |
| When an agent loads a route | A mistyped route would wipe out a whole network's. |
| **Of one phone, when the old HSS accepts its ULR** | Chosen. It needs no step of the operator's, and lets us cancel the MME that was left. But the call can fail in a split. |
| **Of the range, at the Reset of the way back** | Chosen too, for what the first misses. It acts only on IMSIs that are routed away at that moment, so no registration that it drops is in use. |

Either leaves the row as if it had never registered, so the next Reset of the range makes it unlocated. Its waiting SMS centres are
alerted, since no NOR will reach us. An agent writes no IDR, DSR or withdrawal for an IMSI that it routes away, and ends that debt.

**Cost.** A routed ULR that succeeds costs one query to its partition's owner, after the ULA has left, and an entry if the phone was
registered here. A bar that is sent while its IMSI is routed away by mistake needs `hss subscriber cancel` afterwards.

**Test.** `MigrationTest`, and the last two tests of `UnlocatedTest`, with the planted bug `returning-range-keeps-its-mme`.
