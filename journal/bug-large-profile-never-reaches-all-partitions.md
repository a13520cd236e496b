# A large profile never reached all of a shard's partitions

**Fixed** for a profile that reaches all partitions within the lease's 12 s.

**Found by** an independent tester of the operator's tools, on real processes.

**How it showed.** A profile of 4.5 KB got 503 with 1,024 partitions on one shard: "the change holds in 932", however often it was sent. So its backup could not be restored there.

**Cause.** All partitions' calls start at once, and a link takes 1 MiB, which is 233 of them. The rest are busy, and there were four attempts. A repeat wrote the same partitions again.

**Fix.** An attempt in which some calls get through no longer counts. The lease's term still ends a change after about 12 s.

**What was undone.** A repeat at first wrote only the copies that differed. A tester who read that saw that a copy which matches may have an earlier change in doubt behind it, which the skipped write
would no longer supersede. That was not reproduced, but every copy is written again. An independent tester then showed the price: with 4,096 partitions on one shard, a large enough profile
still gets 503 however often it is sent. `aRepeatGetsFurtherThanTheAttemptBeforeIt` is expected to fail. Renewing the lease is left to try.

**Cost.** A call to many partitions may take longer to give its 503, while some of them keep answering.

**Test.** `LargeProfileTest` has a case for each. The first failed without the fix.
