# A restore passed over a full backup that had no changes

**Found by** an independent tester of backups, a model.

**How it showed.** After finalizing, a follower of 0.8.0 wrote a full backup and died, at each restart. A restore took an older state with exit 0, and deleted a subscriber that only those backups had.

**Cause.** A restore stopped only at a whole piece of changes. A full backup without one gave bounds alone, and an IMSI with only a bound becomes a tombstone.

**Fix.** Without `--until`, the newest full backup is the state if it began after the last whole piece. So a folder that pruning has left with such backups alone can be restored too.

**Cost.** Such a folder's changes are verified twice.

**The follower's death** came from the header of format 5, which is all that it reads. Its request does not state its release, and format 4 for every such caller would take the new fixes from scripts. So such a caller gets the new frames under the old number.
The restore of 0.8.0 cannot read them, and no longer says that the format is the reason. `BackupContentsTest` checks both headers.

**Test.** `ArchiveTest.aFullBackupWithoutChangesCountsIfItIsTheNewestState`.
