# A node that was added took nothing from a full disk

**Found by** an independent tester of the operator's tools, on real processes.

**How it showed.** The runbook's remedy for a full disk is to add a node. The new node had none of its partitions after 50 s, and took them as soon as the full one was killed.

**Cause.** A move needs the old replica to commit an entry, which a full or hung disk cannot do. And a suspended place counted as vacant only if no other node of the site announced a replica.

**Fix.** It is also vacant if that node says that it cannot write. The new node then rebuilds from the other sites. The full node hears no other site, so it drops its copy once its sibling serves, which gives it room.

**Cost.** It begins only after `suspendAfterSeconds`. As with an empty disk, the table of INDs is not handed over.

**Test.** `SickSiteTest.anAddedNodeTakesOverFromOneThatCannotWrite`, for both kinds of disk.
