# After a waiver, the Reset sent no deferred cancel

**Found by** an independent tester of the operator's procedures, a model, on real processes.

**How it showed.** A waiver lost registrations. SIMs that were cut off between it and `hss reset` were never cancelled.

**Cause.** Only a Reset for named ranges sent the deferred cancels.

**Fix.** From level 8 on, a Reset for everyone sends them too, except for rows that another HSS has had.

**Cost.** Each listed MME gets one CLR for every SIM that was ever cut off without having registered.

**Test.** `UnlocatedTest.aResetForEveryoneSendsTheCancelsThatWereDeferred` failed without the fix.
