# A routed ULR is reported to the nodes only once

**Found by** a model, in a [review of the limits](../review-of-the-limits.md), among which it stood.

**How it shows.** An agent passes on the old HSS's ULA while its nodes cannot commit. They never learn that MME, so after the range has moved here, the phone's first ULR does not cancel it.

**Cause.** The agent ignores the answer to its report.

**Fix.** The agent repeats the report until the nodes have it. A repeat may be older than a registration here, so it ends one only if [every agent has had the route since](../cancels-across-two-hsses.md). Otherwise it only ends a cancel to its MME, and names that MME for the first ULR here.
Between two agents' reports, the time of day decides, since a wrong guess there detaches nobody.

**Wrong guess.** We meant to date a repeat by the nodes' marks of their log. But those end with a restart, which is the usual reason for a repeat.

**Cost.** Up to 131,072 reports in each thread's memory. Beyond that the oldest is lost, which counts as a restart.

**Test.** `MigrationTest.aReportThatTheNodesRefuseIsRepeated` was expected to fail. `RollbackTest.andSoItIsOnceAllNodesHaveStartedAgain` is new.
