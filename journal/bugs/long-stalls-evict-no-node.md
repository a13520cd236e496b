# A node with long stalls kept its partitions

**Found by** a story in the simulator.

**How it showed.** Beside a dead site, a node stood still for 1.5 s on average, every 4.5 s. After 30 s it still had its partitions.

**Cause.** We had blamed the hand-over's timeouts, and a review proposed that the node exit after failed hand-overs. But none began in any of 12 tellings.
A node's lateness was the median of five windows, and a stall spoils only one, however long it is. So the node was hardly ever judged slow.

**Fix.** From the third stall in 20 windows on, the stalls' share of the time counts as lateness (`Turns`). Two are forgiven, since eviction has [hit healthy nodes](../probation.md) at full size. The wider rule has had no run at that size.

**A test that passed by luck.** It drew stalls at random, and allowed 30 s from the first. A change elsewhere shifted the draws, and it failed. We took it for the hand-over again.
A timeline of 70 tellings showed 10 over the limit. In most, the third stall had ended only after 15 to 22 s, and the steps of an eviction take 12 s more. The slowest took 41 s.
One test now has regular stalls and the same 30 s. The other keeps the random ones, and counts from the third.

**Tests.** `ProbationTest.aNodeWithLongStallsHandsItsPartitionsOver` and `soDoesOneWhoseStallsComeAtRandom`.

**Still open.** A node that runs for only a tenth of the time is taken for silent by its sibling. `OpenHealingBugsTest.aNodeThatMostlyStandsStillHandsItsPartitionsOver` is expected to fail.
