# A swap's steps did not ask for a durable commit

**Found by** a tester, which was a model, by reading the code. Nobody has shown it on real processes.

**How it could show.** A node that starts again in a split, without its witness's note, goes back to the last commit that its disk has. It could then authenticate a SIM as it was before a swap's last step.

**Cause.** Entries that a lane acts on are listed in `Command.Call.needsDurableCommit`. A swap's steps were once puts, and were left off that list when they got a request of their own.

**Fix.** They are on it. The flag is one that every release reads.

**Cost.** Each step waits for one more flush at each replica.

**Test.** `LateWritesTest.aSwapOutlastsARestart` checks only the flag.
