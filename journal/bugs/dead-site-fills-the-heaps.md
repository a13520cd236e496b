# With one site dead, Sh documents filled the heaps of the other two

**Found by** an independent tester of the core, a model, on real processes. **Fixed.**

**How it showed.** c was dead, and a server kept rewriting documents of 30,000 bytes. Both other nodes ran out of memory, though the stored data did not grow.

**Cause.** Entries were kept for an absent or slow follower by their number alone. A page of large ones does not leave the heap.

**Fix.** The bytes of such pages are bounded too: 64 MiB for a whole site if the follower is absent, and 1 GiB if it only lags.

**Cost.** A site that misses that many large entries is sent those partitions whole.

**Test.** `TransferTest.onlySmallEntriesAreKeptForAnAbsentFollower`.
