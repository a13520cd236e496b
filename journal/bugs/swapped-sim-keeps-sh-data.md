# A swapped SIM keeps Sh data

**Found by:** An independent tester of the fixes of provisioning, a model.

**How it showed:** A swapped SIM kept its written STN-SR, and its documents if it had no number. Its exported rows could not be merged back. Data that was deleted at the new SIM returned with a swap back.

**Cause:** `OpenSwap.retire` wrote no IMS data, which keeps what is stored. `copy` replaced the new SIM's data only if the old one had some. `ServiceRules` refused even unchanged data for a swapped SIM.

**Fix:** Both steps replace the data. The old SIM's subscriptions end in the same entry, so no PNR tells of a deletion. What 0.8.0 has left with a swapped SIM can be merged back unchanged.

**Cost:** Data that was written to a SIM in stock is lost when a customer is swapped onto it.

**Test:** `AtomicSwapTest.shDataStaysWithNeitherASwappedSimNorOneFromStock`, which grew from an expected failure.
