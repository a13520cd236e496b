# In a rollback, a killed agent loses its last reports of the old HSS's ULAs

**A limit**, which the manual states. An agent that is cut off [must relay all the same](../cancels-across-two-hsses.md#what-cannot-be-known). The one fix was [tried and undone](parked-cancel-hits-a-phone-of-the-old-hss.md).

**Found by** an independent tester of our fixes to migrations, on real processes.

**How it showed.** In each of 5 kills under load, 1 to 6 phones that had just moved by the old HSS stayed registered here, and the MME that they had left got no CLR. The range's Reset ends that.

**Cause.** The ULA is passed on first, and its report is only in the agent's memory for the next 0.1 s. Holding the ULA until the nodes have it would make routed requests depend on them.

**Test.** `RollbackTest` loses such a report in a split, and shows that the range's Reset mends it.
