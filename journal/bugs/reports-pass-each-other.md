# Two reports of routed ULRs passed each other

**Found by** an independent tester of our fixes, a model, on real processes. No release had it.

**How it showed.** A routed phone changed its MME and site within 10 ms. After the range had moved here, its first ULR cancelled the earlier MME, for 9 of 30 phones.

**Cause.** Only a repeated report was ordered by the time of day.

**Fix.** All are. So each routed ULR now takes an entry, which renews the time. Clocks that differ by more than the gap between two ULRs still leave the wrong MME uncancelled.

**Test.** `RollbacksTest.theLaterOfTwoRoutedUlrsNamesTheMmeToCancel`.
