# A standby missed the INDs that were given on a full disk

**Found by** two testers, which were models, on real processes.

**How it showed.** In a split, a node with a full disk gave a sixth MME vectors to hold. The disk got room, and the node was drained. One other MME then spoiled those vectors, where four may fetch.

**Cause.** A slot's record reached the standby only by way of the write-ahead log, and a full disk leaves it out. The node later rewrote its own checkpoints, but not its standby's. The hand-over took that standby for the replica itself.

**Fix.** A record that is left out still goes to the mirror. Ending the mirror would have done too, but would take the standby away just while the node's disk is in trouble.

**The same mistake elsewhere.** A hand-over relies on the mirror's having every change, so we listed the changes that are no record of it. [The manual](../../docs/development/internals.md#the-copies-of-the-table-of-inds) now says which copy is right when.

| Change | Now |
|---|---|
| A state that replaces an odd one. A tester saw the next drain bring the wrong state back. | It ends the mirror. |
| An AIR that waited for the disk or a backup, and was answered after the last record | A replica with a waiting AIR is not at rest. |

**Tests.** `StandInIndsTest.aStandbyGetsTheIndsThatAFullDiskHasDropped`, `DifferingReplicasTest.aStandbyOfTheOddStateIsNotHandedOverAfterTheRebuild` and `FarRaiseTest.aHandOverWaitsForThatCard`, each with a planted bug.
