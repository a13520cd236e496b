# The feed's output could keep a torn line

**Found by** an independent tester, a model.

**Cause.** After a full disk, the command opened `/dev/stdout` anew to cut the half line off. That fails if another user opened the file, as systemd does. A kill or a power cut within a write left half a line too.

**Fix.** `FeedOutput` writes to the descriptor itself, and truncates through it. At its start, it also cuts off an unfinished last line that begins as ours do. That needs the right to read the file, since the descriptor is only for writing.

**Test.** `FeedOutputTest`.
