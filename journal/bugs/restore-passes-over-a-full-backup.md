# A restore passed over a full backup that had no changes

**Found by** an independent tester of backups, a model.

**How it showed.** After finalizing, a follower of 0.8.0 wrote a full backup and died, at each restart. A restore took an older state with exit 0, and deleted a subscriber that only those backups had.

**Cause.** A restore stopped only at a whole piece of changes. A full backup without one gave bounds alone, and an IMSI with only a bound becomes a tombstone.

**Fix.** Without `--until`, the newest full backup is the state if it began after the last whole piece. So a folder that pruning has left with such backups alone can be restored too.

**Cost.** Such a folder's changes are verified twice.

**Still open.** The follower of 0.8.0 dies because it cannot read the header of format 5. Its request does not state its release, and format 4 for every such caller would take the new fixes from scripts. So followers must be upgraded before finalizing.

**Test.** `ArchiveTest.aFullBackupWithoutChangesCountsIfItIsTheNewestState`.
