# A slow ULA of the old HSS had the later MME cancelled

**Found by** an independent tester of our fixes, a model, on real processes. No release had it.

**How it showed.** Only one site had the route. While a ULR was at the old HSS for 0.8 s, the phone registered here at another MME, which then got our CLR.

**Cause.** The report was dated by the ULA, and not by the ULR.

**Fix.** Its first try has the ULR's time, and so yields to any registration since. If that leaves it no time, its repeat is [dated by the agents' routes](../cancels-across-two-hsses.md).

**Test.** `RollbackTest.aSlowUlaOfTheOldHssEndsNoRegistrationThatWasMadeHereMeanwhile`.
