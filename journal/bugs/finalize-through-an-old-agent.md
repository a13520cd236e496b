# Finalizing through an agent of an earlier release exited 0

**Found by** a tester, which was a model. One host had been left out of an upgrade, and it was the one that `hss cluster finalize` called. The command printed "The cluster is at level 8", named nobody, and exited 0.

**Cause.** The agent finalizes to the highest level that it knows, and the command did not compare that with its own.

**Fix.** It does, says which host to upgrade, and exits 1. `FinalizeCommandTest` failed before.
