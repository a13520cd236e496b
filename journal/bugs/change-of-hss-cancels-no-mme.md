# A phone that changed its HSS and its MME left the former MME uncancelled

**Fixed.** For a range that goes back, the first fix [cancelled the winner](parting-cancel-hits-the-winner.md) and was undone. The second asked every agent before the CLR, and [went too](../cancels-across-two-hsses.md#deleted-in-090).

**Found by** an independent tester of the operator's procedures, for a range that moves here, and a reader of this journal, for one that goes back. Both are models.

**How it showed.** A phone registered at one MME with one HSS. Its range moved, and its next ULR came from another MME. The first got no CLR. In a rollback, 0.7.0 had sent one.

**Cause.** The HSS that took the ULR did not know the MME, and the other never saw the ULR.

**Fix and cost.** See [cancels across two HSSes](../cancels-across-two-hsses.md).

**Tests.** `UnlocatedTest.theMmeThatTheOtherHssHadRegisteredIsCancelled`. The simulator's `RollbackTest.theMmeThatAPhoneHasLeftByTheOldHssIsCancelledByItsNextUlrHere`.
