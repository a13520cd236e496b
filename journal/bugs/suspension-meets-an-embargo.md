# A halted partition waited for good for its own suspension

**Found by** seed 2681 of [the simulator's sweep](../sweep-before-0.9.1.md).

**How it showed.** Two sites halted at an entry that the third had never been sent. The third returned, and one of the two was then away until it was due to be suspended. The partition never served again, even with all three back and the bug cured.

**Cause.** The owner appended that site's suspension, which only the third could commit. But the two had [given their word](../proof-before-a-verdict.md) to hold the entry back from it. Taking that word back needs a commit too, and the suspended site no longer counted.

**Fix.** An owner suspends nobody while it holds an entry back from the other follower. The partition waits for the absent site or its waiver, and goes on when that returns.

**Test.** `PoisonTest.noSiteIsSuspendedWhileTheEntryIsHeldBackFromTheThird`, and the planted bug `suspension-meets-an-embargo`. With this change alone, the seed passes on its own commit.
