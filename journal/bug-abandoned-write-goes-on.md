# A write whose caller gave up can undo a later one

**Open. No fix was tried.**

**Found by** an independent tester of provisioning, on real processes.

**How it shows.** A bulk load at a site that was cut off got no answer in 3 s, so its caller closed the connection and repeated it elsewhere. One subscriber was then barred and one deleted.
When the split healed, the bar was lifted and the deleted one was back. Plain PUTs to a paused agent did the same.

**Cause.** A raised version voids only an attempt that has already read. An agent retries with a fresh read, and never learns that its caller has gone. By the code, a load's own 503
also does not wait for rows whose read is under way.

**What would help.** Looking for a closed connection before each attempt, and letting a broken-off load wait for its rows. That narrows the gap. It cannot close it: a request that was delayed
on its way looks like a new one, unless it has an ETag. docs/provisioning.md had claimed this case since `bug-write-in-doubt-undoes-a-later-one.md`, and no longer does. Release 0.6.0 did not claim it.

**Test.** `WritesTest.aWriteWhoseCallerHasGoneLiftsNoLaterBar` is expected to fail.
