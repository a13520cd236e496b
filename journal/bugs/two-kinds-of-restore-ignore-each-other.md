# Restores from a folder and from a file did not know of each other

**Found by** the author of the continuous backup, a model.

**How it showed.** After a restore from a folder, one from an older file made the same jump, and so could repeat its SQNs.

**Cause.** A folder has notes, and files have a ledger.

**Fix.** A restore from a folder also reads and writes the ledger in it or beside it, or the one that `--ledger` names.

**Cost.** A rehearsal from a copy that lies beside the real ledger is written there too. A ledger that lies elsewhere must be named, as for single files.

**Test.** `RestoredFolderTest.aLaterRestoreFromASingleFileJumpsPastIt`, and `ArchiveTest.aRestoreFromASingleFileCountsAsANoteDoes`.
