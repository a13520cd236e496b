# Reading the manual as a newcomer

A model that had seen neither the code nor the design read the manual at e111a586, as a mobile-core engineer would, and followed its procedures.
It read code only afterwards. No person has done this.

The release archive was unpacked outside the checkout, and everything ran on 2 cores. Paths and ports differed from the manual's, and the processes read
their files straight from `deployment/hosts/`. The pages were followed in the README's order **on one cluster**. That found two faults that no page shows alone.

## What was followed

| Page | Done |
|---|---|
| Install | `prepare`, `init`, the rehearsal and the ten cards; new certificates, a new master key and retiring the old one, a second token, a key from a command |
| Provisioning, tariffs, roaming, care | The examples. A small Python peer sent the ULRs from abroad. |
| VoLTE, Sh | Steps 1 to 3; UAR, MAR, SAR and LIR from that peer; a document through the API; `hss load --adversary ims` on a lab |
| The feed | The whole state, `cursor=now`, and a cursor file |
| Routing | The Gx example, with two servers at two sites. They got 69 and 31 of 100 sessions. |
| Import | CSV, `--show`, `--update`, an encrypted vendor file, and exports from the cluster, a file and a folder |
| Migration | A range here and back, against a mock of the old HSS |
| Monitoring, runbook | Status, peers, audit, trace and `promtool`. Eleven alarms were raised, and a site was waived. |
| Backup | A follower, undoing a mistake, `--local`, and a restore of the folder after all three sites were killed. On a lab with separate agents: a single file with `--overwrite`, and a new backup key. |
| Scaling | Adding, draining, removing and replacing a node by hand. On a lab: grow, shrink, the upgrade from 0.7.0, its rollback and finalizing. |
| Rights | Tokens for care, backup and a tenant, what each may not do, and a revocation |
| The lab | Its first example, splits and cuts, and `hss demo` |

Not followed: systemd and separate hosts, adding or removing a separate agent, TLS for peers or the API, SCTP, PKCS #11, partners' relays and screening, the console, Grafana, Kamailio, srsRAN files,
`--resume`, standbys, lost and slow nodes, the upgrade from before 0.7.0, and the lab's benchmarks and chaos.
freeDiameter took the manual's file and connected, but had no MME extension loaded, so it got 5010.

## What failed or misled

| Find | Mended by |
|---|---|
| Sh's example entry, added below VoLTE's wildcard, never matched. The server got 5003, and no log said why. | The page says where it goes, and `hss init` warns. A refusal would have stopped files that 0.7.0 accepts. |
| Roaming's example got 5004, since the tariffs' example had given that subscriber `--roaming false`. | Another subscriber |
| VoLTE's example silently replaced the tariffs' profile `voice`, and dropped its STN-SR. | Another name, and a sentence on `put` |
| The example profile of 1 Gbit/s had one APN, at the default of 200 Mbit/s. | The example, and a sentence |
| Three pages said that the agents reload the cluster file, and left out `hss init` and the copy. | Each names the steps. |
| `subscriber show +NUMBER` worked, and `set +NUMBER --barred true` did not. | `set` takes a number or an ICCID. |
| The help of `--seq-jump` said to use it after a restore, and the manual said not to. That of `--downlink` was "The same.", below `--dir`. | New texts |
| `promtool check rules` printed FAILED for our alerts. | A label, and a test |
| Conformance denied three features that other pages describe. | Its rows |
| The swap's example named a SIM that nothing had stored, and no page showed a CSV file or explained the columns of `hss status`. | Added |

Left as they are: logs call `b-node1` `node-1-1`, but its site "number 2"; a founding node logs "recovering from the other sites"; no command shows how far a move has got;
`subscriber show` prints `Its own status: "swapped"`; and the `hss_` metrics have no help text.

## What lost the reader

Nearly every command worked at once. The trouble was in the prose, and of four kinds.

- **Words before their meaning.** The install page used shard, witness and partition unexplained. The glossary lacked walk, jump, surcharge, ledger, peak and storm. "Follower" has two meanings.
- **Nobody acts.** "An IDR or DSR gives way to a CLR." "Ids that are plainly no counter date nothing." "A deleted one never exists meanwhile."
- **One word in two senses in one table.** In "Names none ... May name", the first is about a host's name, and the second about its Visited-PLMN-Id.
- **The rule without its problem.** The surcharge, held-up requests and writes without an ETag each began with the mechanism. One example of what would go wrong made each plain.

The rewrites of the ledger's jump, of dating by End-to-End ids, of the states in `hss status` and of one log line in the runbook were then checked against the code. Each had a mistake:
the reader had counted *seconds* from the wrong moment, compared a sample with the wrong id, left out `degraded`, and counted "site number N" from 0. That last one would have had an operator stop the wrong site. The other rewrites rest on the old text and on the runs.

## Length

The aim was a shorter manual, and that was missed. It had 69,400 words, and has about 73,500, of which 1,200 are the new page on rights. Explaining a terse rule takes more words.
A search for similar sentences on different pages found little to cut: most were pointers that a reader of one page needs.

So what an operator must read was shortened instead. Timers went to `diameter.md`, timed runs to `measurements.md`, and layouts to `formats.md`.
Connecting lost 1,100 words, provisioning 800 and scaling 460. The architecture lost 1,500 to `internals.md`. A much shorter manual needs a product with fewer special cases.
