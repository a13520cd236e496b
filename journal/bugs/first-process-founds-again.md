# A cluster's first processes founded partitions again, empty

**Found by** an independent tester of the operator's procedures, a model.

**How it showed.** Each site had grown, and the first cluster file was then copied out again. Within 10 s half of the subscribers got 404 and 5001, with no alarm. Those that were added again got SQNs twice, and with the right file back, nodes exited 3.

**Cause.** A node read its order to found a cluster once, at its start. When the founding was done it deleted the file, but its shards kept the order for as long as the process ran. `hss init` also took a file that lacked running nodes.

**Fix.** The order ends in memory when it ends on disk. `hss init` refuses a file that lacks a node which was never marked as leaving, or that is from before a replacement. A node that gets such a file [waits for the missing one](outdated-file-makes-two-majorities.md).

**Cost.** To take a node out of a cluster that has never run, mark it as leaving first.

**Test.** `OutdatedClusterFileTest`, which got 404 without the fix, and `DeploymentTest.anOutdatedFileDropsNoNodeAndLetsNoReplacedHostBackIn`.
