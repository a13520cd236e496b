# SMS centres that wait at the old HSS were not alerted once the range had moved

**Fixed** for the centres whose requests our agents relay, and a limit for the others.

**Found by** an independent tester of Diameter peers, on real processes.

**How it showed.** While a range was routed, the old HSS answered an SRR with 5550 and stored the centre. The range moved here, and the phone attached. No ALR came.

**Cause.** The old HSS has the list and never sees the phone again. We see the phone and had no list. No command of S6a or S6c reads that list, and no import format has it.

**Fix.** From level 8, an agent that passes on a 5550, or the success of an RDR for a failed text, reports that centre until the nodes have it. They keep it by IMSI, or by number if no IMSI is known, so it needs no import.
The phone's first ULR here alerts it. The range's Reset alerts those of a number, and those of a phone that is still registered here from before a rollback.

**What failed.** 0.7.0 put these centres on the subscriber's own list, which [filled with those that the old HSS had served](served-centres-fill-the-list.md). The new list is apart, and its oldest centre gives way.

**Cost.** A query for each such answer, and an entry for each new centre. Each IMSI or number takes 36 bytes and a place in an index, which are never freed or backed up. A centre that the old HSS has served gets a needless alert.

**Why the rest has no fix.** A centre with another way to the old HSS is never seen, and an agent can die with its report. Alerting every centre for every phone of a range would need their SC-Addresses, and millions of false alerts.

**Tests.** `MigrationTest.aCentreThatWaitsAtTheOldHssIsListedHere` was expected to fail. `WaitsElsewhereTest` is new.

**A gap,** found by an independent tester of the fix, a model: a SIM swap after the move alerted none of these centres, since they waited for the old IMSI. They now go with the number, as our own list does (`theyAreAlertedWhenTheNumberGoesToAnotherSim`).
