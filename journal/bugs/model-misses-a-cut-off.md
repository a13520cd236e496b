# The model misses the cut-off of a put that a loss overtakes

**Found by** [a sweep of the simulator](../sweep-before-0.9.1.md), as seed 3787.

**How it showed.** A report of a full memory got 2001 with no MME, where the model demanded the name of the serving one.

**Cause.** The product was right. A bar was sent at 6.751 s, the log covered a loss at 6.792 s, and the bar then cancelled the phone at every MME, as it must after a loss. The model asked whether the phone's location was lost only as a put began and ended. The report was answered between the two.

**Fix.** It also asks at each other answer for that subscriber, until the put has its excuse.

**Test.** The seed fails on its commit, and passes there with this change alone. It has no test of its own.
