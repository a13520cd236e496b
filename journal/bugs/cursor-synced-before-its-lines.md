# `hss changes` synced its cursor, and not the lines before it

**Found by** an independent tester of clients, a model, who saw with FIEMAP that the output's last lines had no block yet.

**Cause.** Only the cursor's file was written with SYNC. After a power cut of the reader's host, the command went on behind lines that were lost.

**Fix.** If the output is a file, it is synced before each new cursor.

**Test.** None of our own, since no test here can cut a file system's power. The tester's script shows the blocks.
