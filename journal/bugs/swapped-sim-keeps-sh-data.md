# A swapped SIM keeps Sh data

**Found by:** An independent tester of the fixes of provisioning, a model.

**How it showed:** A swapped SIM kept its written STN-SR, and its documents if it had no number. Its exported rows could not be merged back. Data that was deleted at the new SIM returned with a swap back.

**Cause:** `OpenSwap.retire` writes no IMS data, which keeps what is stored. `copy` replaces the new SIM's data only if the old one has some. `ServiceRules` refuses even unchanged data for a swapped SIM.

**Fix:** None yet, and none was tried, for lack of time. Both steps should replace the data, with no PNR that tells servers of a deletion.

**Test:** `OpenSwapBugsTest.aSwappedSimKeepsNoShData`, which is expected to fail.
