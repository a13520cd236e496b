# An abandoned change of the catalogue undid a later one

**Found by:** An independent tester of disks and interruptions, a model. The journal had the case without an ETag.

**How it showed:** A PUT that banned a profile's roaming waited at a paused agent. Its caller repeated it elsewhere, and later lifted the ban. The agent woke, and the ban was back, in spite of `If-Match`.

**Cause:** An item's ETag was a hash of its content, so it held again once a change was taken back. A change without an ETag had no date.

**Fix:** Each item has a random version, kept as a claim in the number directory, as the catalogue's lease is. It outlives a deletion and needs no new format. A version in each partition's copy would have needed tombstones, and a counter comes back after a restore. The version is drawn after the copies are written: drawn first, a change that stored nothing would give its repeat 412, which callers take for done. It waits for level 8, since an agent of 0.8.0 draws none. At first it also held its request's age, by which a request that was 3 s older yielded. That left closer changes in either order, and now they [take turns](../writes-take-turns.md).

**Test:** `WritesTest.anItemsETagDoesNotComeBackWithItsContent` and `aChangeOfTheCatalogueThatWasHeldUpYields`.

**Cost:** Four more round trips for a change, three of them under the lease, and one for a GET. `PUT /v1/catalogue` takes two more for each 128 items.
