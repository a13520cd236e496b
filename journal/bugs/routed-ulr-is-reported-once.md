# A routed ULR is reported to the nodes only once

**Open.** No fix was tried.

**Found by** a model, in a [review of the limits](../review-of-the-limits.md), among which it stood.

**How it shows.** An agent passes on the old HSS's ULA while its nodes cannot commit. They never learn that MME, so after the range has moved here, the phone's first ULR does not cancel it.

**Cause.** The agent ignores the answer to its report.

**What a fix must heed.** A late report may be older than another agent's, and 0.7.0's repeats [cancelled phones that had returned](../one-owner.md). So it may only add an MME that the first ULR here cancels.

**Test.** `MigrationTest.aReportThatTheNodesRefuseIsRepeated` is expected to fail.
