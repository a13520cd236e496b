# A move could check for ever, in step with a repeated proposal

**Found by.** The simulator, at one of 3,001 seeds. It was not run on real processes.

**How it showed.** A leaving replica never released its partition, and its site did not serve it.

**Cause.** Evidence on a notice was proposed while the replica's log stood still for the check, and so kept the check from ending. The check
timed out, the proposal failed, and the next check began in the 0.1 s before its repeat.

**Fix.** After a check that came to nothing, the replica takes part for 0.4 s before the next.

**What failed.** The first try read the clock in a constructor, where it is not yet set after a restart. `KeyWatch` and `Raises` had the same mistake:
with a negative clock, a lone site that had restarted held every AIR for a lease.

**Cost.** 0.4 s for each repeated check.

**Test.** None for the move: the seed passed with this change alone, but shows the bug only on the code of that moment. For the clock,
`SimSwapTrapsTest.aLoneSiteThatRestartsAsksOnlyOnce`.
