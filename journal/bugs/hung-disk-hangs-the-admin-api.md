# A hung disk stopped a node's admin API, and starved its watchdog

**Found by** an independent tester who recorded clients' requests under faults, on real processes with a frozen block device.

**How it showed.** A node's disk hung during a bulk update through it. `/readyz` and `/v1/status` got no answer, and systemd's watchdog no sign of life for 43 s, so a node that still authenticated would have been killed.
With no load, each single write through that agent hung too.

**Cause.** Whoever had a line for `audit.log` wrote it, under one lock. A bulk load does that on the admin API's event loop.

**First fix.** One thread writes the file, and a caller waits up to a second for its line. Changes then went on while their lines waited in memory, where a kill or a full queue lost them.

**Fix.** A change is sent only once its line is in the file. If the write is overdue or fails, the change gets 503 and a bulk load breaks off, since any other agent can take them.
While a line is overdue, further changes are refused at once and queue nothing. So the queue holds only the outcomes of writes that were under way. A backup, a check and a trace change nothing, and go on.

**Not taken.** A lock with a time limit needs no thread. But the first to take it still hangs, and that may be the event loop.

**Cost.** A switch of threads for each line. A second tester timed `hss import --update` of 60,000 rows, five times each and alternately, at a load average of 125: the median rose from 5.3 to 11.9 s. An agent whose disk is full or hung takes no changes.

**Test.** `HungAuditLogTest` has a full pipe for a file. It checks that the pipe, which is all that a kill would leave, names every stored change, and that changes go on once it is read. `AuditFileTest.noLineIsLostWhileTheDiskHangs` was expected to fail, and passes.
