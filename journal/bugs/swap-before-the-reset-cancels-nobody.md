# A SIM that was swapped before its range's Reset was never cancelled

**Found by** an independent tester of the operator's procedures, a model, on real processes.

**How it showed.** The Reset cancelled a subscriber that had been barred before it, but not one that had been swapped or put into stock.

**Cause.** The Reset drops a deferred cancel whose reason has gone, and knew only a bar and a deletion as reasons.

**Fix.** From level 8 on, a lack of APNs and a limit on roaming count too. Such a cancel that a rollback drops is also deferred again.

**Cost.** A subscriber that may not roam everywhere is cancelled once even if its bar was lifted before the Reset, or its new keys were only a copy.

**Test.** `UnlocatedTest.aResetCancelsASimThatHasLostItsApnsOrItsRoaming` failed without the fix.
