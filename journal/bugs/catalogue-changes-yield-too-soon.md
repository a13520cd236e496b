# Changes of the catalogue that arrive together get 503

**Found by:** An independent tester of the fixes of provisioning, a model.

**How it showed:** Of 20 PUTs of APNs at once, two for each of ten profiles, 3 or 4 were refused as held up. Release 0.8.0 stores all.

**Cause:** `ItemVersions.yieldTo` subtracts the rival's age at its end from this request's age now. So the wait since the rival's end counts as if the rival had come that much later.

**Fix:** None yet, and none was tried, for lack of time. A version does not say when it was drawn, so a request would have to watch its item while it waits. Leaving the wait out would let an abandoned change undo a later one.

**Test:** `WritesTest.changesOfAnItemThatArriveTogetherTakeTurnsHoweverLongOneWaits`, which is expected to fail.
