# A restore left a static address without its claim

**Found by:** An independent tester of the fixes of provisioning, a model.

**How it showed:** Addresses moved to other subscribers after a backup, and `hss restore --overwrite` took them back. Then 10 of 20 writes that gave them to third subscribers succeeded.

**Cause:** If the former holder's row comes first, `AddressClaims` leaves the claim with the present holder. That one's row then gives the address up, and nobody claims it again.

**Fix:** After its last row, a restore into a cluster with subscribers mends the claims of each partition to which it has written an address.

**Cost:** Those partitions are read once more. Until the command ends, such an address can still be given out.

**Test:** `RestorerTest.addressesAreClaimedAfterTheLastRow` for the call, and `RestoredAddressTest` for its effect.
