# An abandoned swap overwrote a later write to its new SIM

**Found by** an independent tester of the fixes of provisioning, a model.

**How it showed.** Before finalizing, a swap was held up for 3 s. A bar of its new SIM got 200 meanwhile, and the swap then lifted it. The repeat of an imported swap did the same at any level.

**Cause.** The reservation was a swap's only dated write of the new SIM, and we left it out where nothing can be reserved. No release had this.

**Fix.** Without a reservation, the step that gives the new SIM its service has the caller's date. If it yields, the swap is undone.

**What failed.** We first rewrote the SIM unchanged in place of the reservation. A write that changes nothing never yields.

**Tests.** `AtomicSwapTest.aSwapThatWasGivenUpUndoesNoBarOfItsNewSimBeforeFinalizing`, and the one after it.
