# A site's first separate agent displaced the one inside node 1

**Found by** an independent tester of the operator's procedures, a model.

**How it showed.** While both ran, as the manual asks, 113 of 300 CLRs had not come after 30 s.

**Cause.** Links know an agent by its site and id, and a new link closes an older one of the same name. The id was checked only against the new file, in which the node has no agent.

**Fix.** `hss init` and a reload check it against the earlier file too, and say which id to take.

**Test.** `DeploymentTest.aFirstSeparateAgentTakesNoIdOfAnAgentInsideANode` failed without the fix. The tester's own steps now end at that refusal.
