# A site with a full or hung disk was never suspended

**Found by** an independent tester of disks, on real processes.

**How it showed.** With c's disk full for longer than `suspendAfterSeconds`, a reboot at a stopped all registration until c had room. With c dead, it did not.

**Cause.** A working link counted as a replica that is heard. A full node keeps its links, and a hung one even answers appends, but neither can grant a generation.

**Fix.** A heartbeat says whether its shard can write. A replica that cannot, or that is still asking for a generation, counts as silent towards a suspension, and is not readmitted. A waiver still needs
true silence, since such a node's disk is whole. Until the suspension, RECOVERY_BLOCKED names the node and its disk.

**Cost.** The price of any suspension now also applies to a sick site: if a second site is lost, the partition waits for it, even once the first has room again.

**Test.** `SickSiteTest.aSiteThatCannotWriteIsSuspendedAndHoldsUpNoReboot`, for both kinds of disk.
