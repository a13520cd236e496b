# The console swapped a number that it had never shown

**Found by** an independent tester of the console, a model.

**How it showed.** A subscriber was renumbered elsewhere. A swap from the old page cut it off, and moved the new number.

**Cause.** The swap had no condition.

**Fix.** The page sends the ETag of what it shows.

**Cost.** None known.

**Test.** `ConsoleChangesTest`, in Chromium.
