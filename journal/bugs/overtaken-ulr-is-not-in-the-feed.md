# An overtaken ULR got 2001 and was not in the feed

**Found by** an independent tester of the clients, a model, on real processes.

**How it showed.** A ULR with another device waited for a CLA, and a third MME registered the phone meanwhile. Both succeeded, but the feed never showed that device.

**Cause.** Events are made from the row, and such a ULR counts as having come before the row's own.

**Fix.** Its entry gives two events: the ULR itself, and the registration that stands, so that a reader's mirror ends right. The rings are each replica's own, so this needs no level.

**Cost.** The later ULR appears twice.

**Test.** `OvertakenUlrFeedTest`.
