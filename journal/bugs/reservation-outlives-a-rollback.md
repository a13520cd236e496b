# A swap's reservation outlives a rollback

**Found by:** An independent tester of the fixes of provisioning, a model.

**How it showed:** An upgraded site was killed in a swap and rolled back to 0.8.0. After the swap's repeat, the active new SIM kept `swappedTo`. Every `hss export` failed, and 0.8.0's restore of a later backup left that customer out.

**Cause:** `SimSwap` stores its reservation at any level, and 0.8.0 neither hides nor ends one.

**Fix:** Below level 8 the API refuses a swap. Running one without a reservation would be a second protocol, with the bugs of 0.8.0.

**Cost:** No upgraded agent swaps a SIM until the upgrade is finalized. The tester's own steps now end at that refusal.

**Test:** `RightsTest.noSwapBeginsWhileAHostCanStillGoBackToTheFormerRelease` failed without the fix. It replaces an expected failure in the simulator, which calls past the API.
