# A card that was walked up got the same SQN before and after a restore

**Found by.** A reader of the code who had not written it.

**How it showed.** One AUTS got the same SQN on IND 30 from the old cluster and the restored one.

**Cause.** A walk's low bits were the subscriber's count of walks, which no backup holds. A waiver beside an old disk sets it back too.

**Fix.** The stride is 2^26, and the low bits add the sum of all jumps over 128 to the count. Ending the surcharge leaves that sum. A walk names the waiver
in force, so that it is covered even before the first recovery. Backing up the count would miss the walks after the backup.

**Cost.** None. It covers 131,072 walk vectors of one subscriber in a lost history.

**Test.** `LostHistoryTest.eachLifeWalksACardWithOtherSqns` and `aWalkThatAWaiverLostIsNotRepeated`.
