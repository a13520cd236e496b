# A bar never took effect at an MME that does not answer IDRs

**Found by.** An independent tester of relays and migrations, a model.

**How it showed.** One MME ignored IDRs, and one closed its connection on each. In 75 s each got five IDRs with the bar, and no CLR.

**Cause.** Only an IDA could turn a bar into a cancel. The ULR had shown that the MME enforces no bar, but that was not stored.

**Fix.** The row stores it, and a bar then owes a CLR at once, with no IDR. The row had no spare bit, so two come off the top of the
registration's index, which keeps 44 and had never used them. A registration from before the upgrade, and an MME that announces the feature
and is silent all the same, fall under [the rule for any update](update-is-given-up.md).

**Cost.** A bar that is lifted a moment later has already detached the phone at such an MME. A partition's log may have 2^44 entries,
where it could have 2^46: that is 55 years at 10,000 a second. `SubscriberTableTest` now tries the field at this limit.

**Test.** `UpdatesTest.aBarCancelsAtOnceWhereTheUlrPromisedNoEnforcement`, with the planted bug `bar-waits-for-an-ida`.
`FaultTest` awaited an IDR at an MME that had announced nothing. That MME now announces the feature.
