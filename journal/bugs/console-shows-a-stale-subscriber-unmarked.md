# A subscriber that was opened before a split was never marked as stale

**Found by.** A tester of the console, in a browser.

**Cause.** The mark was set only when the subscriber was read.

**Fix.** Each poll marks the open subscriber, and disables its form, while its partition has no owner within reach.

**Cost.** None.

**Test.** `ConsoleTest.aLoneSiteShowsItsOwnCopiesAndNoFiguresForTheOthers`.
