# What was kept for an absent MME grew without bound

**Found by.** A reader of the manual, a model, from its words that notices never expire. We found the leak by reading the code behind them.

**What was bounded already.** A subscriber has one notice for each peer, and a newer debt takes the older one's row. An MME that is away
sends no ULR, so it is owed at most one for each phone that it served, and those of unlocated phones, which stop at 100,000 a partition.
Nothing is logged for them while no connection leads to it, so the disk does not grow with time either.

**Cause.** Each replica queues the names of notices that wait, and emptied that queue only while the peer could be reached. Each change of
a profile gave every notice a new name, so the queue grew by 8 bytes for each phone and change.

**Fix.** A queue that is over twice as long as its partition has notices is cleared of outdated names. `hss_shard_notices_queued` shows it.

**Left.** The bound is one notice for each subscriber and peer, so MMEs that keep dying under new names each leave theirs until `hss forget`.
A lower bound would have to drop a cancel, which breaks the second promise, or refuse the ULRs of phones whose MME has died.

**Cost.** One pass over a queue each time that it has doubled.

**Test.** `NoticeTrapsTest.whatIsKeptForAnAbsentMmeDoesNotGrowWithTheChangesThatItMisses`, with the planted bug `backlog-keeps-old-names`.
