# `hss forget` left an SMS centre on waiting lists

**Found by** a reading of the code, by a model, and then shown by a test and on real processes.

**How it showed.** A centre that waited for five phones was forgotten. The command said that nothing was owed, and the centre was owed five alerts when they returned. Until then it held one of each phone's four places.

**Cause.** The command dropped notices, and a waiting centre is not yet owed one.

**Fix.** It takes the host off every list, those of numbers that nobody has too, and counts each place as a notice. A phone stays marked as absent or full. Entries of earlier formats keep their old effect.
The simulator's model drops the lists as well, and an SRR or RDR that stores the centre is now among the calls that can excuse a missing alert after a forget.

**Cost.** One pass over the rows of each partition in which that host waits. A live centre that is forgotten by mistake loses those alerts too.

**Test.** `MessageWaitingTest.aCentreThatIsForgottenWaitsNoLonger` and `norDoesItWaitForANumberThatNobodyHas` failed without it. The planted bug is `forgotten-centre-still-waits`.
