# A bulk load made no progress on a slow cluster

**Found by** an independent tester, as a lead: 520,000 rows, on three cores and without the optimising compiler.

**Cause.** A load keeps 60,000 rows under way. If the cluster takes longer than a call's 1.5 s for that many, calls expire in its queues, and all come back together 0.1 s later.

**Fix.** Rows may run 2,048 ahead of the oldest at first. Every four finished rows add one, and each round of busy answers, or of answers that took over 1 s, halves that, down to 256.

**First try.** It began with the whole window, and heeded only busy answers. Loads finished, but 400,000 rows with two nodes a site on six cores still let 86,000 and 193,000 calls expire at one site, in 24 and 18 s.
With the slow start and the 1 s, it was 0 and 899 calls, in 11 and 12 s. Takeovers fell from 127 and 80 to 28 and 55, on a machine at a load of 70.

**Measured.** `hss lab up --subscribers 520000` with `-XX:TieredStopAtLevel=1` on three cores of a busy machine, once each: no row was counted and it failed, and with the first try it loaded all in 26.6 s.

**Cost.** A load takes some seconds to reach its speed, also after a failover. Where every write takes over 1 s, as on slow disks, it keeps to 256 rows at a time. Neither was measured.

**Test.** `BulkLoadTest.goesOnInAClusterThatIsTooSlowForAWholeWindow`, which failed without the fix, and `beginsWithFewRows`.
