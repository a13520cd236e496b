# A backup lacked a profile that came and went while it ran

**Found by** an independent tester of the operator's tools.

**How it showed.** The dry run passed, and the restore left out 20 subscribers with "no such profile".

**Cause.** The profiles were read only before and after the scan. The dry run did not hold rows against them, and the restore took
every refusal for a taken number.

**Fix.** `BackupScan` writes a page only once its profiles are written. If one has gone already, so have its rows, and the page is
read again. A backup of an earlier release that lacks a profile restores those subscribers on `default` and names them, and its
dry run says so. Of copies of a profile that differ, the one that the API shows is now written last, which is the one that a
restore takes.

**What lost, and wrong guesses.** Barring such subscribers would be the cautious choice, but they were in service, and had left
that profile before the backup ended.

**Cost.** One more read for a page with a new profile.

**Test.** `WholeRestoreTest.aSubscriberWhoseProfileAnOlderBackupLacksIsRestoredAndNamed` failed before. `BackupScanTest` covers
the writing.
