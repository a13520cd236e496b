# After a late table of INDs is merged, one empty disk spoils a held vector

**Fixed** from level 9 on, by [a copy of the given INDs in the log](../inds-in-the-log.md). No SQN repeats, and a spoiled vector costs one resynchronisation.

**Found by** an independent tester, a model, on real processes. It came in with the [merge of a late table](rebuild-loses-the-table-of-inds.md), and was never released.

**How it showed.** A node died, its partitions were rebuilt at a sibling, and it returned. An MME then fetched a vector and held it. The sibling got an empty disk and restarted once more.
The first other MME was given the held vector's IND, where four should have had others.

**Cause.** Each empty disk gives slots from the other end than the last, and a rebuild counts as one. The merge puts MMEs back on their slots at the first end, and they keep those for later vectors.
The next empty disk starts from that end again.

**Tried, and failed.** At its next AIR, an MME was moved to the free slot that the lane would now give first. The test below then passed.
But the move frees the MME's old slot, on which it may still hold a vector. In `aMergedMmeThatFetchesAgainKeepsItsInd`, the very next MME got that IND, with no disk lost at all.
`aLateTableIsMergedWithWhatTheNewNodeHasGiven` failed too. That is worse than the bug, so it was left out.

**Designs that were dropped** before they were written.

- Keeping the old slot reserved as well. The MME would take two of the five, so a held vector would outlast only three others.
- Telling the log of the merge, so that the next empty disk starts from the other end. MMEs that first came after the rebuild are at that end.
- Undoing the merge. Vectors from before the rebuild would again be spoiled, with no disk lost.

After a merge, held vectors are at both ends, so no order suits an empty disk. A full fix would keep the table at another site too.

**Narrowed.** [A restart no longer changes halves](../halves-of-the-inds.md#what-was-built). So the vector must now be held across an empty disk and a reboot, and its MME must have had its slot since before an earlier reboot of the lost node.

**Tests.** In `HeldVectorTrapsTest`, `soDoesOneAMergeAnEmptyDiskAndRestarts` is the story above, and passes. `aVectorIssuedAfterAMergeOutlastsAnEmptyDiskAndAReboot` failed until that copy.
