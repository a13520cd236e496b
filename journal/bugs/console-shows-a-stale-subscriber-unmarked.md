# A subscriber that was opened before a split was never marked as stale

**Found by.** A tester of the console, in a browser.

**Cause.** The mark was set only when the subscriber was read.

**Fix.** Each poll marks the open subscriber, and disables its form, while its partition has no owner within reach.

That took the mark off when the split healed, though the record was as old as before, or deleted. Now the mark stays until the owner has been asked again. What was typed is kept if the record is unchanged.

**Cost.** One read when a split heals.

**Test.** `ConsoleTest.aLoneSiteShowsItsOwnCopiesAndNoFiguresForTheOthers` and `whatWasOpenInASplitIsReadAgainWhenItHeals`.
