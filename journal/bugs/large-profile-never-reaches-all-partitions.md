# A large profile never reached all of a shard's partitions

**Fixed.**

**Found by** an independent tester of the operator's tools, on real processes. Another showed what the first fix left.

**How it showed.** A profile of 4.5 KB got 503 with 1,024 partitions on one shard: "the change holds in 932", however often it was sent. So its backup could not be restored there.
With 4,096 partitions, four such profiles were enough for most changes to fail, on a busy machine.

**Cause.** All partitions' calls started at once, in both directions.

- A link takes 1 MiB of calls, which is 233 of those writes. The rest were busy, and there were four attempts. A repeat wrote the same partitions again.
- With more attempts, the lease's 12 s ended the change instead.
- Every partition's answer to a read holds all profiles. With 1,024 partitions, about 75 KB of profiles pass the 64 MiB at which a trunk is closed. Lists, changes and backups all begin with that read.

**Fix.** An attempt in which some calls get through does not count. Reads and writes go 128 partitions at a time, and stop at the first batch that fails. Partitions that agree share one list in memory.
The holder renews the lease between batches, once half of it has passed. A renewal counts only if it is answered within the term, when no rival can have come and gone.

**What was undone.** A repeat at first wrote only the copies that differed. A tester who read that saw that a copy which matches may have an earlier change in doubt behind it, which the skipped write
would no longer supersede. That was not reproduced, but every copy is written again. The expected failure that was left asked for just that skipping, so it was replaced by one for a change that outlasts the lease.

`ProfileCopies.converge` still skips equal copies, and we first took that for the same bug. It runs after every copy has been written, or for a call that changes nothing itself.
So what may still land behind it is a change that got 503 and that nothing acknowledged has followed. `hss profile list` then names the profile.

**Cost.** Each read of all profiles takes a round trip for every 128 partitions, which is two by default. A call to many partitions may take longer to give its 503, while some of them keep answering.

**Tests.** `LargeProfileTest` and `ManyPartitionsTest`. The first case of one and the first two of the other failed without the fix.
