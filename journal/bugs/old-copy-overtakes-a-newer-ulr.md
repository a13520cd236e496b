# A copy of the standing ULR overtook a newer one

**Found by.** The simulator, in seed 41 of a build that dealt other runs.

**How it showed.** A ULR got success, and a later SRR named the MME that had been registered before it was sent.

**Cause.** The standing ULR had overtaken three others, whose keys pushed its own out of the row. Its agent's repeat had waited for an IDA,
and so counted as having arrived after the first attempt. It was taken for a new ULR, and the waiting one gave way to it.

**Fix.** Either of two other fixes prevents it: an overtaken key now goes [behind the standing one](standing-ulr-copy-is-refused.md),
and [a key that leaves its row is kept](ulr-refused-though-nothing-overtook-it.md). The seed was traced entry by entry on the old build,
and not run on the new one, which deals it differently.

**Test.** `RegistrationsTest.aCopyOfTheStandingUlrOvertakesNoNewerOneHoweverManyItOvertook`, which fails with both undone.
