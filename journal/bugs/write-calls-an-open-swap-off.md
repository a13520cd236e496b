# Any write to the old SIM called an imported swap off

**Found by** an independent tester of the all-or-nothing swap, a model. That change had caused it.

**How it showed.** A SIM was `swapping` after an import, or by an agent of 0.8.0. A PATCH of its profile got 200, and the stolen SIM had service again.

**Cause.** A write that meets a swap settles it, and one without a reservation is settled by undoing it.

**Fix.** Such a write is stored beside the open swap, unless the new SIM has the service already.

**Test.** `AtomicSwapTest.aBarLeavesASwapOpenThatAnImportOrAnEarlierReleaseBegan` failed without the fix.
