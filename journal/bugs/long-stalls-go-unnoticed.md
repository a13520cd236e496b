# A node with long stalls kept its partitions

**Found by** the developer of probation, a model. 0.8.0 listed it.

**Cause.** Lateness is the median of five windows. A long stall makes one long window, so a node that stood still for a third of the time, in stalls of 1.5 s, had a median of 0.

**Fix.** Once three of the last 20 windows have had a stall of over 0.2 s, the stalls' share of that time counts too.

**What that left.** The node was then judged slow, but 4 of 12 tellings still had their partitions after 30 s. A node that wakes finds every report too old, and took that for the loss of its sibling, which ends an eviction.
It now passes over such a window, and a long window counts for its length in the wait before each step.

**Cost.** Three pauses in 20 s, of over 2 s in all, can evict a node that then has no more.

**Test.** `ProbationTest.aNodeWithLongStallsHandsItsPartitionsOver` was expected to fail, and passes.
