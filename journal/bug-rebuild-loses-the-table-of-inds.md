# A move that became a rebuild spoiled held vectors

**Fixed** if the old node runs at any time during the rebuild. **Open** if it stays down until the rebuild has ended. No SQN repeats, and a spoiled vector costs one resynchronisation.

**Found by** the simulator, at seed 75, when another fix had changed the schedule. It came in with the [rebuild beside a dead node](bug-no-rebuild-beside-a-dead-node.md), and was never released.

**How it showed.** A partition was due to move, and its node was down for long enough to be suspended. The new node rebuilt it, and gave the IND of a held vector to the third other MME.

**Cause.** The table of who holds which IND travels with the release, and such a rebuild has none. A node whose disk is full or hung gives none either, although it runs.

**Fix.** A replica that belongs elsewhere offers its table to a sibling that has the partition. The successor takes it as its lane opens, if it has none, and if the log's count of restarts shows that no lane has issued since.
Taking it earlier would hide that the successor began empty, on which the jump after two lost disks rests.

**Cost.** One more kind of message.

**What is left.** Only the dead node has the table, so the rebuild counts as [an empty disk](../docs/corner-cases.md#held-vectors-and-restarts). Waiting for that node would bring back the outage that the rebuild ended.
The simulator's checker takes every move to keep the table, so a rare seed can report this.
One did, until the schedule changed. A second reading of its trace had the old node return during the rebuild, so the fix may have a gap. That was not settled.

**Tests.** `HeldVectorTrapsTest.soDoesARebuildBesideANodeWhoseDiskIsFull`. `andOneBesideANodeThatIsDown` is expected to fail.
