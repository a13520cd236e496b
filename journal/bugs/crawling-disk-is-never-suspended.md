# A disk whose flushes took 30 s was never suspended

**Found by** an independent tester of the operator's tools, who tried the [fix for hung disks](full-disk-was-never-suspended.md).

**How it showed.** With c's disk that slow for minutes, a reboot at a stopped all registration.

**Cause.** A disk counted as able to write for the first 0.3 s of every flush, which began the minute again.

**Fix.** It also counts as unable after a flush that outlasted a call, 1.5 s, until one is quicker. Our first version then left an idle site suspended for good, so such a disk is given a filler to flush.

**Cost.** Such a site is suspended, at the usual price. One whose flushes take between 0.3 and 1.5 s is not, and a recovery waits for its flush.

**Test.** `SickSiteTest.aDiskIsSuspendedThoughAFlushEndsNowAndThen`.
