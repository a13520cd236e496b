# A range that went back before its Reset lost the cancels that waited for it

**Found by** an independent tester of the operator's procedures, a model, on real processes.

**How it showed.** SIMs were cut off between a route's removal and the range's Reset, and the move was called off. `--drain` exited 0, and the rollback listed nothing. A replaced SIM got no CLR even when the range returned.

**Cause.** Only notices with a named MME were listed, and the release forgot every revocation.

**Fix.** From level 8 on, the list has the deferred cut-offs of rows that another HSS has had, and a revocation that no MME has accepted outlasts the release. So one that arises between the list and the release is no longer lost: it waits for the range's return, like one just after.

**Cost.** A new SIM that the old HSS has served meanwhile attaches once more when its range returns.

**Tests.** `UnlocatedTest.aRollbackListsTheCancelsThatAwaitAReset` and `aRevocationThatARollbackDropsIsSentWhenTheRangeReturns`.
