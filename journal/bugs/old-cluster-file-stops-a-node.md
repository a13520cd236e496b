# A node that missed the addition of another stopped when it returned

**Fixed.** Nothing was lost, and no answer was wrong.

**Found by** the simulator. It came in with the [rebuild beside a dead node](no-rebuild-beside-a-dead-node.md), and was never released.

**How it showed.** A node was down for long enough to be suspended. Another was added to its site, and rebuilt its share. The first returned with the cluster file from before, and stopped with status 3.

**Cause.** Its file placed the partition on itself and named no sibling, so a later generation could only mean a second process in its place.

**Fix.** Each link opens with the nodes of the receiver's site that are in the sender's file, and on which it has last seen a replica. One that the receiver's own file lacks counts as a sibling that is down, for which the rules already exist:
the superseded replica is dropped, and its place stays empty unless the site is suspended in that partition.

**What failed.**

- A node that had rebooted still fenced its successor at its next start, in 8 of 12 runs. It knows a successor by a generation above its own, and each start takes another that nobody grants.
  A replica that displaces an absent node now steps 16 generations further. A node that starts more often than that with its old file fences the successor, and recovers as an old disk does.
- At first a link named every node in the sender's file. An independent tester showed that one outdated host, naming a node that had been removed, then held up a rebuild at that site, for good if the third was suspended.
- One seed in 2,000 still stopped. The simulator gave the added node links to hosts whose files lacked it, which real hosts refuse. It now refuses them too.

**Cost.** One message on each link, and one more round trip for such a rebuild. While a node has an older file than the others, an empty disk of its own fills only after `suspendAfterSeconds`.

**Second fix.** The node still stopped if no running process had seen the added one, because that was down and the others had restarted. A link now names both lists: the file's nodes, and those seen with a replica.
The first list counts only where the node would otherwise stop, since a later generation is itself the sign of a replica. So an outdated file elsewhere still holds up no rebuild, and the file needs no serial number.
If the outdated node then restarts while the added one is still down, it rebuilds from both other sites as an empty disk does.

**Tests.** `SickSiteTest.soDoesOneWithTheOldClusterFile`, with and without a reboot, `andSoItDoesIfNoRunningProcessHasSeenTheAddedNode` and `anOldFileElsewhereThatNamesARemovedNodeHoldsUpNoRebuild`.
