# A move that became a rebuild spoiled held vectors

**Fixed** for every vector that the old node has issued since it last recovered, and for the others from the moment that it runs again. A vector that is held across a reboot and then a rebuild is safe from level 9 on, since [the log has a copy](../inds-in-the-log.md). No SQN repeats, and a spoiled vector costs one resynchronisation.

**Found by** the simulator, at seed 75, when another fix had changed the schedule. It came in with the [rebuild beside a dead node](no-rebuild-beside-a-dead-node.md), and was never released.

**How it showed.** A partition was due to move, and its node was down for long enough to be suspended. The new node rebuilt it, and gave the IND of a held vector to the third other MME.

**Cause.** The table of who holds which IND travels with the release, and such a rebuild has none. A node whose disk is full or hung gives none either, although it runs.

**Fix.** A replica that belongs elsewhere offers its table to a sibling that has the partition. The successor takes it as its lane opens, if it has none, and if the log's count of restarts shows that no lane has issued since.
Taking it earlier would hide that the successor began empty, on which the jump after two lost disks rests.

**Second fix.** Seed 1995 failed at commit 3fd110d3. Its old node returned 0.3 s after the rebuild had ended, so the offer was ignored, and the IND was given away 16 s later.
A lane that began without a table now merges that table whenever it comes. Each entry whose MME and slot are both still free is added as the least recently used. The seed then passed at that commit.

On real processes that did nothing if the old machine had rebooted. Its replica saw that the log had gone on, took its own disk for an old copy, and so offered nothing.
Such a table is now offered too, but only for merging: it can only keep an MME on an IND that it once had. A replica can also be dropped before its node has a link to the sibling, so an unsent table is kept for a minute.
With both, all 300 subscribers kept their MME's IND after a reboot, where 138 had lost it.

**Cost.** One more kind of message. A merge writes a record for each row that it changes.

**What was left, up to level 8.** While the old node is down, only it has the table, so the rebuild counts as [an empty disk](../../docs/development/corner-cases.md#held-vectors-and-restarts). Waiting for that node would bring back the outage that the rebuild ended.
The simulator's checker takes every move to keep the table, so a rare seed can report this.

**Third fix.** [A lane keeps its half through restarts and moves](../halves-of-the-inds.md#what-was-built), so the successor's half is unused unless the old node has rebooted.

**Tests.** In `HeldVectorTrapsTest`, `soDoesARebuildBesideANodeWhoseDiskIsFull`. For the second fix, `andOneBesideANodeThatIsDown`, `evenIfThatDropsItsReplicaBeforeItReachesTheNewNode` and `aLateTableIsMergedWithWhatTheNewNodeHasGiven`, which failed without it.
For the third, `aHeldVectorOutlastsARestartAndARebuildWhileTheOldNodeIsStillDown`. `aHeldVectorOutlastsARebootAndARebuildWhileTheOldNodeIsStillDown` failed until that copy.
