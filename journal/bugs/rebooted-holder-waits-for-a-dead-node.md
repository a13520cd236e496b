# A rebooted stand-in waited for a dead third node

**Found by** an independent tester of recorded requests, a model.

**How it showed.** At a site of three nodes, one was dead and another drained. After a power cut, the drained node's partitions never recovered. Beside a suspended site, 18 of 48 ULRs failed until the dead node was back.

**Cause.** The reboot ended the drain, so the replicas belonged elsewhere. Such a replica asked for no generation until every sibling had denied having it. Its home began none, since the holder had one.

**Fix.** After about a second it waits only for the shard where it belongs. It would have recovered anyway had that shard stayed down.

**The first try** had no such second, and `twoCopiesThatBothBelongElsewhereSettleWhichRecovers` failed. One copy took a generation just before it heard the other, so neither was superseded, and each waited for the other.
From level 8 on, one of two such copies with equal logs now also retires.

**Test.** `StuckHealingTest.aStandInRecoversBesideItsHomeThoughAThirdNodeIsDead` failed without the fix.
