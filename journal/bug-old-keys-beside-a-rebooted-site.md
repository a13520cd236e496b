# A suspended site authenticates deleted SIMs beside a survivor that has rebooted

**Open.** One fix was tried and undone. A narrower one was not reached.

**Found by** a model, as an independent tester, on real processes.

**How it showed.** c was down until it was suspended, and SIMs were swapped and deleted. b died, a rebooted, and c returned. Every AIR for those SIMs got vectors of the old keys, from c, which reached a.

**Cause.** A replica [leaves its AIRs to a site with later keys](bug-suspended-site-uses-old-keys.md), but counts only a site that can serve them. a was recovering, and waited for b.

**What failed.** Counting a recovering site too. The tester's script then got 4181 for all 32 AIRs, and no old keys. But c knows only that it has missed a change, and not whose.
So nobody authenticated anyone in that partition until b returned or was waived. That breaks the promise that every site authenticates in a split, and the simulator's seed 292 reported it.

**Left to try.** The recovering site could say for each AIR whether that subscriber's keys differ, so that only those are refused. That needs a new call between shards.

**Test.** `SimSwapTrapsTest.norDoesItUseOldKeysBesideASurvivorThatHasRebooted` is expected to fail.
