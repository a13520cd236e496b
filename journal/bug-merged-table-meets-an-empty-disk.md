# After a late table of INDs is merged, one empty disk spoils a held vector (open)

No SQN repeats, and a spoiled vector costs one resynchronisation.

**Found by** an independent tester, a model, on real processes. It came in with the [merge of a late table](bug-rebuild-loses-the-table-of-inds.md), and was never released.

**How it showed.** A node died, its partitions were rebuilt at a sibling, and it returned. An MME then fetched a vector and held it. The sibling got an empty disk and restarted once more.
The first other MME was given the held vector's IND, where four should have had others.

**Cause.** Each empty disk gives slots from the other end than the last, and a rebuild counts as one. The merge puts MMEs back on their slots at the first end, and they keep those for later vectors.
The next empty disk starts from that end again.

**State.** No fix has been tried yet.

**Test.** `HeldVectorTrapsTest.aVectorIssuedAfterAMergeOutlastsAnEmptyDisk` is expected to fail.
