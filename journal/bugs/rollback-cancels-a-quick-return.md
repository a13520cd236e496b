# After a rollback, our CLR hit a phone that had returned at once

**Fixed** by [one owner at a time](../one-owner.md): a ULR at the old HSS now owes no cancel. `MigrationTest.norFromAnotherAgentWhileTheReportIsUnderWay` was expected to fail, and `RollbackTest` is new. The rest of this note is about 0.7.0.

**Found by** an independent tester of Diameter peers, on real processes.

**How it showed.** A range was routed back. Phones that were registered here went to another MME by the old HSS, and returned 20 ms later through another site. 17 of 20 were then cancelled at the MME that the old HSS named. It took no fault.

**Cause.** The entry that reports the first ULA also sent the CLR. The report of the return was a round trip or two behind, and only the agent that had passed it on knew to hold the CLR back.

**Fix.** That cancel rests for a second before its first copy. A report that comes meanwhile ends it.

**What is left.** A phone that returns by another agent just as the copy leaves is still hit, once. No rest closes that: only holding the ULA until our nodes have it does, which was
[tried and undone](parked-cancel-hits-a-phone-of-the-old-hss.md).

**Cost.** After a rollback, the MME that a phone has left gets its CLR a second later.

**Test.** `DeparturesTest.theCancelHasNoCopyYetWhenWordOfAQuickReturnComes`, which failed without the fix. `MigrationTest.norFromAnotherAgentWhileTheReportIsUnderWay` shows what is left, and is expected to fail.
