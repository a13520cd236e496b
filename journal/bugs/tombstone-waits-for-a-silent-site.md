# A restore failed at an old tombstone beside a silent node

**Found by** an independent tester of the fixes, a model.

**How it showed.** In the minute after a node's death, each restore in place exited 1 at a subscriber that had been deleted long before. Each try lifted every card by 2^25.

**Cause.** Writing a tombstone counted as the end of its keys, even over a tombstone, and that waits for every site.

**Fix.** From level 8 on, it counts only if the subscriber existed.

**Cost.** None. A restore that really deletes a subscriber still waits for the silent site, and each try costs a jump.

**Test.** `RestoredRowsTest.aTombstoneOverATombstoneEndsNoKeys`.
