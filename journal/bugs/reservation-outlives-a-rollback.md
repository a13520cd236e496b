# A swap's reservation outlives a rollback

**Found by:** An independent tester of the fixes of provisioning, a model.

**How it showed:** An upgraded site was killed in a swap and rolled back to 0.8.0. After the swap's repeat, the active new SIM kept `swappedTo`. Every `hss export` failed, and 0.8.0's restore of a later backup left that customer out.

**Cause:** `SimSwap` stores its reservation at any level, and 0.8.0 neither hides nor ends one.

**Fix:** None yet, and none was tried, for lack of time. Below level 8 a swap would have to run without a reservation, which is a second protocol, or be refused.

**Test:** `OpenSwapBugsTest.beforeFinalizingASwapStoresNothingThatTheFormerReleaseRefuses`, which is expected to fail.
