# A change during a start was never reloaded

**Found by.** An independent tester of the operator's tools.

**How it showed.** A token that was revoked while a node was starting went on working.

**Cause.** The files were read first and stamped afterwards, so a change between the two became the starting point.

**Fix.** `FileWatch.follow` stamps the process file, learns from it which files it names, and stamps those. Only then is the configuration
read.

**Cost.** The process file is parsed twice.

**Test.** `FileWatchTest`. It uses the new order of calls, so it could not be run against the old code; the race itself was checked on real
processes only.
