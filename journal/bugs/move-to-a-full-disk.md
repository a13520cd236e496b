# A healthy node released partitions to a full one

**Found by** a model, as an independent tester of the store, on real processes.

**How it showed.** A node was added beside a full one, as the runbook says. The new placement also moved two partitions from the site's healthy node to the full one. They were released and never taken, so in a split 12 of 200 AIRs at that site got 4181.

**Cause.** A shard asked for the partitions that were placed on it whatever the state of its own disk.

**Fix.** It asks only while it can write. Until then the old replica serves. The rule for a release is unchanged.

**Cost.** Such a move waits for the disk, as it did before, and so does a removal that needs it.

**What it leaves.** A disk that fails after it has asked, or that hung while idle. Both have [since been fixed](move-to-a-hung-disk-stays.md).

**Test.** `SickTargetTest.aMoveWaitsUntilItsTargetHasRoom`, which failed without the fix.
