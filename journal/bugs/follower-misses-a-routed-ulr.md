# A continuous backup misses that another HSS has attached a replaced SIM

**Found by** a model that ran `FeedPageTest` with 900 seeds in place of 60.

**How it showed.** In seed 408 the follower had the plain mark of a revoked SIM, where a scan had that of a replaced SIM which another HSS may have attached. By reading, the new SIM would then not wait for the range's Reset after a restore.

**Cause.** The mark depends on whether a routed ULR has named an MME, and that ULR gave the follower no event.

**Fix.** From level 10 it does, for a SIM that is revoked and replaced.

**What is left.** In seed 777 the follower keeps the stricter mark after it has ended. An event at the start and the end of a wait for a Reset did not mend that, and the cause is not traced. `FeedPageTest.andThatThisIsOver` is expected to fail.

**Test.** `FeedPageTest.aFollowerHearsOfAnOldSimThatAnotherHssMayHaveAttached`. It was not tried on real processes.
