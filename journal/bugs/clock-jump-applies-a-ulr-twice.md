# A jump of a clock applied a ULR twice

**Found by.** The simulator, in one of 200,000 seeds. Its checker was then made to excuse it.

**How it showed.** The owner's clock jumped 14 s. A ULR that the agent repeated after three later ones took effect a second time.

**Cause.** The row had forgotten the first attempt, and only the repeat's time of arrival said that it might be a copy. A time from before
the jump, translated after it, looks late by the jump's length.

**Fix.** The copy is [known by its key](ulr-refused-though-nothing-overtook-it.md). The simulator's excuse is gone: a ULR that has an
answer takes effect once, whatever the clocks do.

**What is left.** A jump can still let a delayed ULR replace a newer one, once. A jump of over 232 s, or one beside 512 other ULRs of the
partition, can still hide a copy.

**Test.** `RegistrationsTest.aCopyIsKnownAfterItsRowHasForgottenIt`,
`ArrivalTrapsTest.anAgentsRepeatOfASupersededUlrSucceedsAndTakesNoEffect`, and the planted bug `forgotten-copy-counts-again`.
