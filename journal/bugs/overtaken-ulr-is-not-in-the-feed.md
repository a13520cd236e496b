# An overtaken ULR got 2001 and was not in the feed

**Found by** an independent tester of the clients, a model, on real processes.

**How it showed.** A ULR with another device waited for a CLA, and a third MME registered the phone meanwhile. Both succeeded, but the feed never showed that device.

**Cause.** Events are made from the row, and such a ULR counts as having come before the row's own.

**What failed.** We gave its entry two events: the ULR itself, and the registration that stands. Both had one type, IMSI and index, which marks a repeat. A second tester showed that a reader which drops repeats then keeps the replaced MME. We undid that.

**What stands.** Such a ULR changes no registration, so it has no event, and its device does not show. That would need a type of its own.

**Test.** `OvertakenUlrFeedTest`.
