# The holder of the catalogue's lease could wait behind its own waiter

**Found by** an independent tester of fixes, a model, by reading. The test below confirms the deferral. No release had it.

**Cause.** A claim of the lease succeeds, its answer is lost, and it is repeated. If an earlier request has begun to wait meanwhile, the repeat was deferred behind it. Each then waited for the other until the takeover, 15 s later.

**Fix.** A claim that already stands is not deferred. That is decided as the entry is applied, since its proposer may not have the first attempt yet.

**Test.** `RacingWritesTest.theRepeatOfAClaimThatStandsWaitsForNobody`.
