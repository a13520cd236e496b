# After a stall, the warm-up never began its attaches

**Found by** a full run of the tests on crowded cores. `WarmUpTest` and both tests of garbage budgets timed out together, the first with no attach at all.

**Cause,** inferred from the code and not reproduced. The warm-up adds its subscribers, and repeats each put that is refused. If one had been stored though its answer came too late, every repeat got a conflict, and the wait lasted until its limit.

**Fix.** A conflict counts as stored, and each subscriber counts once.

**Test.** Those three, which are unchanged. None forces the stall.
