# A node that missed the addition of another stops when it returns

**Open.** The cause is known, and a fix was thought through but not built. Nothing is lost, and no answer is wrong.

**Found by** the simulator. It came in with the [rebuild beside a dead node](bug-no-rebuild-beside-a-dead-node.md), and was never released.

**How it shows.** A node is down for long enough to be suspended. Another is added to its site, and rebuilds its share. The first returns with the cluster file from before, and stops with status 3. Its folder is whole, and it runs with the new file.

**Cause.** Its file places the partition on itself and names no sibling, so a later generation can only mean a second process in its place.

**Why it is left.** The other sites could tell it that the partition has moved. But by its own file it would then start the replica again, and the two nodes would fence each other in turn. It would have to leave the place empty until its file changes.
Stopping is safe, so for now the message and the manual name the remedy. A rare seed of the simulator fails by this.

**Tests.** `SickSiteTest.soDoesOneWithTheOldClusterFile` is expected to fail. The test before it has the new file, and passes.
