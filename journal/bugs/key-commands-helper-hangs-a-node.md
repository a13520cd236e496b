# A key command's background helper hung the main thread

**Found by** an independent tester who worked from public reports, a model.

**How it showed.** The command printed its key and exited, but a helper kept its output open. The node then neither reloaded nor complained.

**Cause.** `KeyCommand` read to the end of the output, with no deadline. It was a race: the JDK closes the pipe if it sees the exit first.

**Fix.** After the exit, it reads only what is in the pipe.

**Test.** `KeyCommandTest.aHelperThatKeepsTheOutputOpenHoldsNothingUp` timed out without the fix.
