# A hung disk stopped a node's admin API, and starved its watchdog

**Found by** an independent tester who recorded clients' requests under faults, on real processes with a frozen block device.

**How it showed.** A node's disk hung during a bulk update through it. `/readyz` and `/v1/status` got no answer, and systemd's watchdog no sign of life for 43 s, so a node that still authenticated would have been killed.
With no load, each single write through that agent hung too.

**Cause.** Whoever had a line for `audit.log` wrote it, under one lock. A bulk load does that on the admin API's event loop.

**Fix.** One thread writes the file. A caller waits up to a second for its line, so a change is still in the file before it is sent. Once a line is overdue, later ones only join a queue of 50,000, in order.
Beyond that they are counted as lost, as with a full disk.

**Not taken.** A lock with a time limit needs no thread. But the first to take it still hangs, and that may be the event loop.

**Cost.** A switch of threads for each line. A second tester timed `hss import --update` of 60,000 rows, five times each and alternately, at a load average of 125: the median rose from 5.3 to 11.9 s. A process that is killed while its disk hangs loses the queue.

**Test.** `HungAuditLogTest` has a full pipe for a file. It timed out without the fix. `AuditFileTest.noLineIsLostWhileTheDiskHangs` overfills the queue, and is expected to fail. No test shows the loss by a kill.
