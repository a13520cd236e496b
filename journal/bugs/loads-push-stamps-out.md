# Loads of other subscribers made racing writes fail

**Found by** an independent tester of writes, a model. It came with [stamps](../writes-take-turns.md#stamps), and was never released.

**How it showed.** Beside two bulk loads of other subscribers, 64 of 180 racing PATCHes got 503. Nothing was lost.

**Cause.** A replica kept 128 stamps for all keys. Once it has forgotten a higher stamp, a write must yield to everything since its arrival, even to the rival that it waited for.

**Fix.** `RecentStamps` also keeps those of the last 5 s, up to 8,192. The rule for forgotten ones is unchanged, so beyond those bounds a racing write is still refused.

**Cost.** Up to about 0.4 MB a replica during a load.

**Test.** `RacingWritesTest.aLoadOfOthersMakesNoWriteYieldToAnEarlierOne`.
