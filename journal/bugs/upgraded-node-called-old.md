# `NOT_FINALIZED` named processes that were upgraded

**Found by** an independent tester of the operator's tools, a model, for nodes. A tester of the fix, also a model, found it for separate agents.

**Cause.** A node of 0.8.0 reports its neighbours' versions truly, but with no level above its own. Of two reports on one process, the lower level counted.

**Fix.** A process with this release's version has this release's level, whoever reports it.

**What failed.** The first fix took the higher of two reports with one version. An agent that is upgraded before any node has only the low ones.

**Test.** `SurveyTest.anUpgradedNodeIsNotCalledOldOnTheWordOfAnOldOne`.
