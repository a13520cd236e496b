# An outdated cluster file made two majorities

**Found by** an independent tester of the operator's procedures, a model.

**How it showed.** Two sites had grown, and the file from before was copied out. The two new nodes kept their own file and stayed a majority, while the first nodes rebuilt the same partitions from the third site. 12 acknowledged ULRs and 9 bars were lost for good.

**Cause.** A node took a partition as vacant once every sibling in its file had said that it lacked it. A node that the file omits gets no link, and so cannot be fenced.

**Fix.** `hss init` refuses a file that lacks a node which was not leaving. And a node notes its siblings' ids in its data folder. One that vanishes from the file without having been `leaving` counts as a silent sibling (`Rosters`), so its partitions are rebuilt only where both other sites have suspended it.
It is forgotten once the site serves every partition without it, as it does at the end of every removal.

**What failed.** At first a reload refused such a file. That left out a node that starts with it. And a second tester showed that a host which was off during a removal then refused every later file: it cannot tell that file from an outdated one.
We then forgot a node as soon as it was `leaving`, and a third tester made two majorities of such nodes. A leaving node is now remembered for as long as it has a link (`OutdatedFileTest.norDoLeavingNodesThatStillRun`).

**Cost.** With an outdated file, the omitted nodes' partitions are refused until the right one is back. A dead node is removed only if its siblings have read the file in which it is `leaving`.
An empty data folder remembers nobody, so it relies on the other hosts' files, as before.

**Tests.** `OutdatedFileTest.itMakesNoSecondMajority` failed without the fix, for a reload, a restart and a reboot. `OutdatedClusterFileTest` has real processes, and `DeploymentTest.anOutdatedFileDropsNoNodeAndLetsNoReplacedHostBackIn` has `hss init`.

**Still open.** The same tester had both leaving nodes down as the file arrived, and started them again: 59 ULRs and 5 bars were missing. Their siblings cannot tell that from the removal of a dead node. `hss init` could, if `remove-node` left it a note.
`OutdatedFileTest.leavingNodesThatAreDownForAMomentAreNotReplaced` is expected to fail.
