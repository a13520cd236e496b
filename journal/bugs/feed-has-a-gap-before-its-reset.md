# The feed had a gap before its `reset`

**Found by** the author of the feed, a model.

**How it showed.** After a waiver, a reader was told that it was current, though changes that it had heard were lost.

**Cause.** The history gets its new name only with the entry that covers the loss.

**Fix.** A partition refuses the feed until then, as it refuses a read of the surcharge.

**Cost.** The feed and backups wait while a partition has only one site that is not recovering.

**Test.** `LostVersionTest.soDoesTheFeed`.
