# SMS centres that wait at the old HSS are not alerted once the range has moved

**Open.** Only a part could be fixed, and that was not tried.

**Found by** an independent tester of Diameter peers, on real processes.

**How it showed.** While a range was routed, the old HSS answered an SRR with 5550 and stored the centre. The range moved here, and the phone attached. No ALR came.

**Cause.** The old HSS has the list and never sees the phone again. We see the phone and have no list. No command of S6a or S6c reads that list, and no import format has it.

**Why there is no whole fix.** We could store the centre of each relayed 5550 on the imported row. That misses all that began to wait before the import, or by another way to the old HSS, so the operator must have
the centres retry in any case. Alerting every centre for every phone of a range would need their SC-Addresses, and millions of false alerts. The manual's step 3 now asks for that retry.

**Test.** `MigrationTest.theNodesHearOfACentreThatWaitsAtTheOldHss` is expected to fail.
