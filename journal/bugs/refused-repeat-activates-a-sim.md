# A refused repeat of a swap activates the old SIM

**Found by:** An independent tester of the fixes of provisioning, a model.

**How it showed:** A SIM was `swapping` with no reservation, as an import or 0.8.0 leaves it. The swap's repeat got 404 or 409, and the old SIM had its service again.

**Cause:** `SimSwap` settles an open swap before it judges the request, and `OpenSwap` settles an unreserved one by undoing it.

**Fix:** None yet, and none was tried, for lack of time. The repeat should judge the new SIM first, and never make the old one active.

**Test:** `OpenSwapBugsTest.aRefusedRepeatOfAnUnreservedSwapChangesNothing`, which is expected to fail.
