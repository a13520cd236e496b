# A bulk load made no progress on a slow cluster

**Found by** an independent tester, as a lead: 520,000 rows, on three cores and without the optimising compiler.

**Cause.** A load keeps 60,000 rows under way. If the cluster takes longer than a call's 1.5 s for that many, calls expire in its queues, and all come back together 0.1 s later.

**Fix.** Each round of busy answers halves how far rows may run ahead of the oldest, down to 64. Every four finished rows add one.

**Measured.** `hss lab up --subscribers 520000` with `-XX:TieredStopAtLevel=1` on three cores of a busy machine, once each: no row was counted and it failed, and with the fix it loaded all in 26.6 s.

**Cost.** After a failover, a load takes some seconds to regain its speed; not measured.

**Test.** `BulkLoadTest.goesOnInAClusterThatIsTooSlowForAWholeWindow`, which failed without the fix.
