# An old disk image recovered from a node that was given up

**Found by** the developer of [the rule for given-up nodes](../given-up-is-not-lost.md), a model, by reasoning, and then in the simulator.

**How it showed.** c was suspended, a node of a had been rebuilt on its sibling, and that sibling was down. b booted from an image made before the rebuild, and the first node returned. The two agreed, and an SRR named a former MME.

**Cause.** A source says when a silent sibling may have taken its place. Only a disk that was known to be lost waited on that, and an old image looks like a reboot.

**Fix.** Every recovery waits on it, with RECOVERY_BLOCKED, until the silent node answers or is removed, or the operator gives a waiver.
At first that stopped every reboot beside a suspended site and a lost node. Now the rebooted node's [siblings vouch](../siblings-remember-grants.md) that there was no stand-in.

**Still open.** They do not if the source is recovering too, or if a sibling of the rebooted node is silent. The first could go by the source's generation from before its reboot, which its report lacks. We did not try that.

**Cost.** If every node of the site has rebooted, nobody remembers, and it waits though its disks may be whole.
So `LostNodeTest.aStandInKeepsThePartitionThroughAPowerCutAtBothSites` now has the operator remove the lost node. Its nodes see just what those of this bug see.

**What failed.** A tester found that `hss cluster remove-node` then refused, since it wanted the site to serve. For a silent node it is now enough that the site's other nodes have every partition whole (`ClusterEditorTest`).

**What we rejected.** Letting a sibling vouch by what it has seen: it may have been cut off when the stand-in began.

**Tests.** In `GivenUpNodeTest`, `norOneWhoseSiblingHasRebootedToo` and `soASitesPowerCutBesideASilentNodeWaitsUntilItIsWaived` are the two histories that nobody can tell apart. `norOneWhoseSiblingWasCutOffAsTheStandInBegan` tries the siblings' word.
`LostNodeTest.aRebootBesideARunningStandInNeedsNoOperator` failed without that word. `OpenHealingBugsTest.twoRebootsBesideASilentNodeNeedNoOperator` is expected to fail.
