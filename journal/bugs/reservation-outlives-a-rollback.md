# A swap's reservation outlives a rollback

**Found by:** An independent tester of the fixes of provisioning, a model.

**How it showed:** An upgraded site was killed in a swap and rolled back to 0.8.0. After the swap's repeat, the active new SIM kept `swappedTo`. Every `hss export` failed, and 0.8.0's restore of a later backup left that customer out.

**Cause:** `SimSwap` stores its reservation at any level, and 0.8.0 neither hides nor ends one.

**Fix:** Below level 8 a swap takes the same steps without a reservation, and its caller holds the new SIM by its version. A write to the old SIM raises that version first, so the caller takes step 2 again and copies the change. The repeat of an imported swap goes the same way at any level.

**What failed:** Our first fix refused every swap below level 8. An independent tester, a model, showed that this broke the promise that an upgrade refuses nothing, and left the customer of an open swap without service.
The first version with a held version undid a swap whose new SIM was deleted after step 3, and still answered 200. The simulator's model of swaps caught that.

**Cost:** Until the upgrade is finalized, an interrupted swap waits for its repeat, as in 0.8.0. A write to its old SIM, or a repeat, waits 1.1 s if the new SIM is not in stock, since step 3 may be hidden then.

**Test:** `AtomicSwapTest.beforeFinalizingASwapStoresNothingThatTheFormerReleaseRefuses`. `theSameHoldsBeforeAnUpgradeIsFinalized` passes unchanged.
