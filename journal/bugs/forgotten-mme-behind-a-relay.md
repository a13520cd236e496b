# A forgotten MME behind a relay still failed every Reset

**Found by** an independent tester of Diameter peers, on real processes.

**How it showed.** An MME behind a relay was retired and forgotten. Each `hss reset` named it and exited 1, and listed it for cancels again, until the relay reconnected.

**Cause.** [Two lists had been cleared](retired-mme-fails-every-reset.md), one at a time, and each was taken for the last. A third is each connection's own, of the MMEs that have asked on it. Only a relay's outlives its MME.

**Fix.** `hss forget` takes it off those too, at every agent. Its next request lists it again.

**Cost.** None.

**Test.** `BehindRelaysTest.oneThatIsForgottenIsNoneOfThemUntilItAsksAgain`, which failed without the fix.
