# An outdated cluster file made two majorities

**Found by** an independent tester of the operator's procedures, a model.

**How it showed.** Two sites had grown, and the file from before was copied out. The two new nodes kept their own file and stayed a majority, while the first nodes rebuilt the same partitions from the third site. 12 acknowledged ULRs and 9 bars were lost for good.

**Cause.** `hss init` and a reload accepted a file that lacks a node with partitions. Such a node gets no link, and so cannot be fenced.

**Fix.** Both refuse a file that lacks a node which was not leaving, or that undoes a replacement.

**Cost.** A process that never got the file with `leaving` refuses the next one until it restarts.

**What is left.** A process that starts has no earlier file to compare with.

**Test.** `DeploymentTest.anOutdatedFileDropsNoNodeAndLetsNoReplacedHostBackIn` failed without the fix. `OutdatedClusterFileTest` has the reload, and the start as an expected failure.
