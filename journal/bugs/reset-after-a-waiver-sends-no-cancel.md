# After a waiver, the Reset sent no deferred cancel

**Found by** an independent tester of the operator's procedures, a model, on real processes.

**How it showed.** A waiver lost registrations. SIMs that were cut off between it and `hss reset` were never cancelled.

**Cause.** Registrations counted as lost only from the Reset on. And a row whose *move* was lost counted as located even after it, so its cancel went to the former MME alone.

**Fix.** From level 8 on, the entry that covers a loss begins the suspicion, as a restore does, and doubts each registration until its next ULR. The Reset only names the MMEs, which then hear of all who were cut off since.

**What failed.** At first a Reset for everyone sent every deferred cancel. Each MME, a partner's too, then got one CLR for every SIM that had ever been cut off without having registered, such as deleted stock. The interop `RelayTest` caught that.

**Cost.** From a waiver until `hss reset --finish`, a bar of a phone that has not registered since is a CLR to every MME, where it was an IDR to one. The doubts take a bit for each row.

**Tests.** `UnlocatedTest.aResetForEveryoneCancelsThoseWhoWereCutOffSinceAWaiver` and `alsoThoseWhoseMoveTheWaiverMayHaveLost`.
