# One reboot on a slow disk pushed every card out of range

**Found by.** An independent tester of sequence numbers.

**How it showed.** With flushes of 2 s at a rebooted site, SEQs rose by 278,528 every 1.5 s at all sites. After 28 minutes, 100 of 100 cards refused their vector.

**Cause.** `RecoverLane` was submitted until one copy was applied before its proposal expired, and every copy took 17 epochs. A move to a slow disk did the same.

**Fix.** Each recovery has a random id, the state keeps each site's last, and a copy changes nothing. The lane opens when the applied state shows its id, however
the proposals ended. The tester's script now sees a rise of 278,537 in 45 s.

**Cost.** The lane opens at the next tick, up to 10 ms later.

**Test.** `CardTrapsTest.aRebootOnASlowDiskRaisesTheSeqsOnce` and `aMoveToASlowDiskRaisesTheSeqsOnce`; `PartitionMachineTest.aCopyOfARecoveryChangesNothingEvenAfterASnapshot`.
