# A restore leaves a static address without its claim

**Found by:** An independent tester of the fixes of provisioning, a model.

**How it showed:** Addresses moved to other subscribers after a backup, and `hss restore --overwrite` took them back. Then 10 of 20 writes that gave them to third subscribers succeeded.

**Cause:** If the former holder's row comes first, `AddressClaims` leaves the claim with the present holder. That one's row then gives the address up, and nobody claims it again.

**Fix:** None yet, and none was tried, for lack of time. The restore should claim such addresses after its last row.

**Test:** `OpenSwapBugsTest.anAddressThatARestoreTakesBackHasOneHolder`, which is expected to fail.
