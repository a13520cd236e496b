# A phone that changed its HSS and its MME left the former MME uncancelled

**Fixed** for a range that moves here. **Open** for one that goes back: that fix [cancelled the winner](parting-cancel-hits-the-winner.md), which is worse than an unused context, and was undone.

**Found by** an independent tester of the operator's procedures, for a range that moves here, and a reader of this journal, for one that goes back. Both are models.

**How it showed.** A phone registered at one MME with one HSS. Its range moved, and its next ULR came from another MME. The first got no CLR. In a rollback, 0.7.0 had sent one.

**Cause.** The HSS that took the ULR did not know the MME, and the other never saw the ULR.

**Fix and cost.** See [cancels across two HSSes](../cancels-across-two-hsses.md).

**Tests.** `UnlocatedTest.theMmeThatTheOtherHssHadRegisteredIsCancelled`. The simulator's `RollbackTest.theMmeThatAPhoneLeavesByTheOldHssIsCancelled` is expected to fail.
