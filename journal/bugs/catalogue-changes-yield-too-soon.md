# Changes of the catalogue that arrive together get 503

**Found by:** An independent tester of the fixes of provisioning, a model.

**How it showed:** Of 20 PUTs of APNs at once, two for each of ten profiles, 3 or 4 were refused as held up. Release 0.8.0 stores all.

**Cause:** `ItemVersions` subtracted the rival's age at its end from this request's age now. So the wait since the rival's end counted as if the rival had come that much later.

**Fix:** The replicas know when an item's changes arrived, and the lease goes to requests [in that order](../writes-take-turns.md). Leaving the wait out would have let an abandoned change undo a later one.

**Test:** `WritesTest.aChangeOfAnItemFollowsAnEarlierOneHoweverLongItWaits`, and `RacingWritesTest.aClaimWaitsForAnEarlierOneAndTellsAnotherThatItCameLater` for the nodes' part.
