# A refused repeat of a swap activates the old SIM

**Found by:** An independent tester of the fixes of provisioning, a model.

**How it showed:** A SIM was `swapping` with no reservation, as an import or 0.8.0 leaves it. The swap's repeat got 404 or 409, and the old SIM had its service again.

**Cause:** `SimSwap` settled an open swap before it judged the request, and `OpenSwap` settled an unreserved one by undoing it. A deletion with an ETag did the same, and then got 412 for the version that it had raised itself.

**Fix:** Only the call that found the old SIM active undoes such a swap. A repeat is judged first, and goes on from step 2. Any other write halts the swap by raising the new SIM's version, and is then stored on the version that it read.

**Cost:** A write to the old SIM of such a swap changes the new SIM's ETag.

**Test:** `AtomicSwapTest.aRefusedRepeatOfAnUnreservedSwapChangesNothing`, which was an expected failure, and `aWriteWithAnETagTakesItsSimOutOfAnUnreservedSwap`.
