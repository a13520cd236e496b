# A follower that stored nothing ran on

**Found by** an independent tester of backups, a model.

**How it showed.** With no room for a full backup, one append failed. In the next 40 s the changes grew by nothing, and the process stayed.

**Cause.** The loop that repeats a full backup never looked at the thread that appends.

**Fix.** It looks before each try and each read, and exits. It also prunes before each try.

**Cost.** None.

**Test.** `FollowerTest`.
