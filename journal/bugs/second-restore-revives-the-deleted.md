# A second restore stuck, and left deleted subscribers present

**Found by** an independent tester of the operator's tools, on real processes.

**How it showed.** A backup named 200 MMEs and had 700 deleted subscribers in one partition. A second restore with `--overwrite`, before the cluster was opened, gave up after 30 s.
500 of the deleted then existed, barred and with random keys. On a serving cluster, such IMSIs got vectors of those keys until the restore's end.

**Cause.** A tombstone was restored by adding a barred stand-in, and deleting it after all rows. Since the first restore had named its MMEs, each stand-in owed a CLR to every one, and a partition takes 100,000.

**Fix.** A deletion can carry a used SEQ, and `PUT /v1/subscribers/IMSI/tombstone` sends one. It creates nobody. It cancels only if it finds a subscriber: the cancels that the lost cluster still owed are
[in the backup](restore-loses-registrations.md). Tombstones go first, so that a subscriber who was added again gives up its number.

At first the call took any SQN, also one that leaves the IMSI unusable. A tester saw that, and it now keeps the rule of any write, unless a restore sends it.

**What remains.** A second restore, of a newer backup, still owes a CLR to every MME for each subscriber that it newly bars, gives new keys or deletes. Those cancels are right, and count against the same limit.

**Cost.** One more pass over a backup that has deleted subscribers. A new kind of log entry, in format 6.

**Test.** `RestoredRegistrationsTest.aSecondRestoreOwesNoCancelForATombstone`, which failed without the fix, and `LateWritesTest.aTombstoneKeepsItsSeqWhetherOrNotItFindsASubscriber`.
