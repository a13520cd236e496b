# `restore --only` after a waiver issued SQNs again

**Found by** an independent tester of backups, a model.

**How it showed.** A waiver lost a subscriber, the follower took a new full backup, and `--until --only` brought the subscriber back. Its SEQ fell by millions, and about 100 of its 500 SQNs came again.

**Cause.** The restore took the highest surcharge of any full backup off every row, also off rows that were read before the waiver. That cancelled the 2^24 which the cluster adds.

**Fix.** [One rule](../one-rule-for-restored-sqns.md): each reading counts beside the total surcharge that its partition had then. A restore also fails if a surcharge changes while it loads.

**Cost.** Backup format 5.

**Test.** `RestoredSeqsTest.aSubscriberThatAWaiverLostRisesByThatWaiver`, its seeded histories, and `RestorerTest`.
