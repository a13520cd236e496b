# A sound disk raised DISK_DAMAGED

**Found by** an independent tester of the core, a model, on real processes. No release had it.

**How it showed.** A machine was off until a stand-in had rebuilt its partitions. It booted while that stand-in was down, logged that its disk was an old copy, and raised the alarm.

**Cause.** Its log lacked what the stand-in had stored. A granted generation counted as proof that there had been no successor, but one is also granted in place of a silent successor.

**Fix.** A recovery that displaces a later generation at a silent node does not judge the disk, if either replica is a stand-in. That partition still recovers as if it were lost. The line in the log now comes only with the alarm.

**Cost.** A disk that really is old raises no alarm in that case, unless a partition without a successor shows it.

**Test.** `SoundDiskTest.itRaisesNoAlarmIfItsNodeBootsWhileTheStandInIsDown` failed without the fix. Its other story shows that an old image beside a silent sibling still raises the alarm.

**A correction.** That fix also trusted the disk's other partitions, though a successor does not show that the disk is sound. Beside a second old image, they would have taken only the small jump of two reboots.
They count as lost again, and only the alarm is left out. `SoundDiskTest.itsPartitionThatHadNoStandInIsNotTrustedEither` failed before. It shows the distrust: we did not get an SQN to repeat.
