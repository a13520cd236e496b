# `hss changes --from-now` had a silent gap

**Found by** an independent tester of backups, a model.

**How it showed.** With its first agent paused, it missed 10 of 10 bars, and printed `current`.

**Cause.** Each agent, and each retry of a partition, gave `now` a new meaning.

**Fix.** An agent ends a stream whose `now` a partition has refused. If a second has passed without a cursor, the command asks for the whole state.

**Cost.** Such a reader gets the whole state, which it did not want. A cursor has no time, so nothing smaller is known to close the gap.

**Test.** `ChangesCommandTest.afterASilentFirstAgentItDoesNotAskForALaterNow`. The part of the agent has none.
