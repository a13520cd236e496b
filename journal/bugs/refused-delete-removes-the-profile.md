# A refused DELETE of a profile removed it for a while

**Found by** a reading of the code by someone who did not write it, and shown on real processes.

**How it showed.** The DELETE got 409. Meanwhile, writes that gave other subscribers the profile got 400.

**Cause.** The deletion went to every partition, and was put back where it had succeeded. If the agent died between the two, it was never put back.

**Fix.** The deletion first asks every partition whether the profile is in use, and a PUT likewise checks each one's room. Besides, a profile exists while any partition has it. A subscriber's write that finds no copy asks the other partitions, waits for the lease, spreads the copy and goes on.
That covers a subscriber who takes the profile just after the check, whenever the agent dies. In that race, only the list's `incomplete` shows the deletion, for a moment.

**Cost.** A write with a wrong profile's name reads every partition before its 400. A load does so once.

**Test.** `WritesTest.aProfileInUseIsDeletedNowhere`, `aProfileForWhichOnePartitionLacksRoomIsStoredNowhere` and `aProfileThatSomePartitionsLackCanBeGivenToAnyone`.
