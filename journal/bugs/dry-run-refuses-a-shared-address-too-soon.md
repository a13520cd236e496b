# Before finalizing, a dry run refused a row that the import stored

**Found by:** An independent tester of the operator's tools, a model.

**How it showed:** Two rows shared a static address. In a cluster at level 7 the dry run exited 1, and the import added both.

**Cause:** Addresses are claimed only from level 8 on, and `Rehearsal` did not know the level.

**Fix:** It asks for the level at the first such row.

**Test:** `RehearsalTest`.

**Cost:** One call.
