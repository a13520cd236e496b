# `hss reset --finish` forgot that a range was still routed

**Found by** an independent tester of peers, on real processes.

**How it showed.** A Reset's prefix covered a range that was still routed, and was finished. Later that route was taken out, and SIMs got new keys before the range's own Reset. Their MME sent ULRs for the old ones, and no CLR ever came.

**Cause.** A row that another HSS has had is marked, so that such a ULR is held back. `--finish` cleared that mark in all the ranges that had been named.

**Fix.** Only a Reset that names the row and finds it no longer routed clears the mark. From then on the row is unlocated, which has the same effect until `--finish`.

**Cost.** If a range never gets a Reset with `--prefix`, its unused SIMs keep the mark. One that gets new keys then has a CLR before its first ULA.

**Test.** `InsistentCancelTest.whenAResetThatCoveredItsRangeWasFinishedWhileThatWasRouted`.
