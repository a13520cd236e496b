# An outdated cluster file made two majorities

**Found by** an independent tester of the operator's procedures, a model.

**How it showed.** Two sites had grown, and the file from before was copied out. The two new nodes kept their own file and stayed a majority, while the first nodes rebuilt the same partitions from the third site. 12 acknowledged ULRs and 9 bars were lost for good.

**Cause.** A node took a partition as vacant once every sibling in its file had said that it lacked it. A node that the file omits gets no link, and so cannot be fenced.

**Fix.** `hss init` refuses a file that lacks a node which was not leaving. And a node notes its siblings' ids in its data folder. One that vanishes from the file without having been `leaving` counts as a silent sibling (`Rosters`), so its partitions are rebuilt only where both other sites have suspended it.
It is forgotten once the site serves every partition without it, as it does at the end of every removal.

**What failed.** At first a reload refused such a file. That left out a node that starts with it. And a second tester showed that a host which was off during a removal then refused every later file: it cannot tell that file from an outdated one.
We then forgot a node as soon as it was `leaving`, and a third tester made two majorities of such nodes. A leaving node is now remembered for as long as it has a link (`OutdatedFileTest.norDoLeavingNodesThatStillRun`).

**Cost.** With an outdated file, the omitted nodes' partitions are refused until the right one is back. A dead node is removed only if its siblings have read the file in which it is `leaving`.

**Tests.** `OutdatedFileTest.itMakesNoSecondMajority` failed without the fix, for a reload, a restart and a reboot. `OutdatedClusterFileTest` has real processes, and `DeploymentTest.anOutdatedFileDropsNoNodeAndLetsNoReplacedHostBackIn` has `hss init`.

## Leaving nodes that were down

**How it showed.** The same tester had both leaving nodes down as the file arrived, and started them again: 59 ULRs and 5 bars were missing. Their siblings took that for the removal of two dead nodes, granted each other's empty replicas, and went on with the third site.

**What we rejected.** A fence in the returning node. It may never have read the file in which it is leaving, or one that has any sibling. Two such nodes see just what two sites see beside a dead third, and must go on.
A note from `remove-node` for `hss init` would miss every file that is copied by hand. So it is the new side that must not begin.

**Fix.** Each node remembers the nodes of all sites, leaving or not, and tells the others, so an empty folder learns them too. No place is vacant while nodes that the file lacks may have the partition at two sites (`Rosters.mayLackAMajority`).
With one such node, its successor waits while another site recovers too, as it does for a silent sibling (`Sources`).

**What failed.** At first only the recovery waited. Nothing was lost, but the third site had by then stored the generations of the two empty replicas, and never heard the old ones again once the right file was back.
An empty folder begins its replicas before it has any link, so it now drops them when it learns better.

**Cost.** Two dead nodes that share a partition can no longer be edited out of the file, which `remove-node` always refused. They must be replaced. One such node beside another site's recovery needs a waiver.
So can a lost disk, if a host that slept through a removal at that site boots at the same time.

**Tests.** In `OutdatedFileTest`, `leavingNodesThatAreDownForAMomentAreNotReplaced`, the 12 orders of `droppedNodesThatReturnLoseNoChange`, and `aDroppedNodeAndALostDiskWaitUntilItIsBackOrWaived`.
On real processes, 54 of 100 SRRs named a replaced MME before the fix, and none after it.

## Nodes that are listed again

**Found by** an independent tester of that fix, a model, on real processes.

**How it showed.** Two nodes were down, and the file dropped each in turn. Once both were listed again, `CHANGES_LOST` rose. Before finalizing, their partitions stayed blocked, and the waiver lost 26 ULRs.

**Cause.** Each sibling began an empty replica that could not recover, and the third site's grant fenced the real copy.

**Fix.** Such a replica begins only once the sites that it needs have the partition (`Rosters.wouldFenceInVain`). `OutdatedFileTest.nodesThatAreDroppedInTurnAndListedAgainLoseNothing` failed without that.

**Cost.** Beside a dead site that is not suspended, a dead node must be replaced and not edited out.

**Still open.** Beside another site's empty disk it still begins, since a waiver needs a replica. The node that returns then counts as lost: `aNodeThatIsListedAgainBesideALostDiskReportsNoLoss` is expected to fail. We have tried no fix.

## A power cut as a node is removed

**Found by** the simulator, in seed 20724. A leaving node had given everything away, but still had a link as all machines lost power. Its sibling then took it for a silent one, and no site recovered.

**Fix.** A leaving node with no replica is excused too. With that change alone the seed passes. The test is `OutdatedFileTest.aPowerCutJustAsAnEmptiedNodeIsRemovedNeedsNoOperator`.

Two files that each remove the other's nodes [got round the fence](rival-files-make-two-histories.md).
