# A node with long stalls keeps its partitions

**Found by** a story in the simulator. **Open.**

**How it shows.** Beside a dead site, a node stands still for 1.5 s on average, every 4.5 s. After 30 s it still has its partitions.

**Cause.** We had blamed the hand-over's timeouts, and a review proposed that the node exit after failed hand-overs. But none began in any of 12 tellings.
A node's lateness is the median of five windows, and a stall spoils only one, however long it is. So the node is hardly ever judged slow.

**Why it stays.** Counting stalls would notice it. But eviction has [hit healthy nodes](../probation.md) at full size, and a wider rule needs a run at that size, which this round could not make. For that reason too, no node is evicted while any node copies.

**Test.** `OpenHealingBugsTest.aNodeWithLongStallsHandsItsPartitionsOver`, which is expected to fail.
