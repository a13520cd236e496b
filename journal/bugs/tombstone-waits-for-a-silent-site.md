# A restore failed at an old tombstone beside a silent node

**Found by** an independent tester of the fixes, a model.

**How it showed.** In the minute after a node's death, each restore in place exited 1 at a subscriber that had been deleted long before. Each try lifted every card by 2^25.

**Cause.** Writing a tombstone counted as the end of its keys, even over a tombstone, and that waits for every site.

**Fix.** From level 8 on, it counts only if the subscriber existed.

That left the same failure for a restore that really deletes a subscriber or puts other keys back, and for any tombstone before finalizing. Those writes must wait for the silent site.
So the command now sends a write that got 503 again, for up to 3 minutes and while its agent answers. That stays within one jump.

**Cost.** Such a restore takes until the site is suspended. One that loses two sites halfway fails 3 minutes later than it did.

**What failed.** A first version kept each load's rows to send them again. Those are up to 500,000, with their Sh documents, so it reads the backup again instead.

**Test.** `RestoredRowsTest.aTombstoneOverATombstoneEndsNoKeys` and `RestorerTest.aDeletionAndALoadThatASilentSiteHoldsBackAreSentAgain`.
