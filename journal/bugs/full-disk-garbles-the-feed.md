# A full disk garbled a line of `hss changes`

**Found by** an independent tester of backups, a model.

**How it showed.** The next run appended to half a line, so no line that parses had the event.

**Cause.** The command took each write for whole.

**Fix.** After a failed write to a file, it cuts the file back to its length before.

**Cost.** None.

**Test.** `ChangesCommandTest.anOutputThatFillsUpIsLeftWithWholeLines`.
