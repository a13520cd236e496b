# `NOT_FINALIZED` named nodes that were upgraded

**Found by** an independent tester of the operator's tools, a model.

**Cause.** A node of 0.8.0 reports its neighbours' versions truly, but with no level above its own. Of two reports on one process, the lower level counted.

**Fix.** That rule is for a process that is restarting, so it now holds only between different versions.

**Test.** `SurveyTest.anUpgradedNodeIsNotCalledOldOnTheWordOfAnOldOne`.
