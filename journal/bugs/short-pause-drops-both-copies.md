# A pause of 2.3 s made a site drop both of its copies

**Found by** an independent tester of healing, a model, on real processes. **Fixed** from level 8 on.

**How it showed.** With standbys, c was suspended and a node of a was paused. Then b lost a disk, and c returned. Half of the acknowledged bars and registrations were gone, with no waiver and no alarm.

**Cause.** The standby's grant superseded the old replica, which was dropped. The standby saw that node's stale SERVING, and dropped itself too. The two empty replicas then followed c's old log, though both witnesses held later positions.

**Fix.** A superseded replica [retires, and the better log stays](../given-up-is-not-lost.md). A recovery waits if no log reaches a witness's position. That note has the cost and our wrong guesses.

**Tests.** `GivenUpNodeTest.oneThatWakesDuringItsRebuildKeepsItsCopy` and `LostHistoryTest.twoDisksThatAWitnessCatchesOutOfDateWaitForAWaiverEvenAfterRestarts`. Random runs check both rules in `LogWatch`.
