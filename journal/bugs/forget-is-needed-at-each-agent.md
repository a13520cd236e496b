# `hss forget` was needed at each agent that routed the MME's ULRs

**Found by.** A model, while it [let the command take an MME off a migration's Resets](retired-mme-fails-every-reset.md).

**How it showed.** Another agent still listed the retired MME, so its `hss reset --prefix` named it and exited 1, until it got the command too or restarted.

**Cause.** Each agent keeps its own list in memory, and the nodes passed the command to no agent.

**Fix.** The shard that gets the command for partition 0 tells every agent. One that is cut off at that moment misses it; its Reset then names the MME, and the command can be repeated anywhere.

**Test.** `MigrationTest.anMmeThatIsForgottenAtAnotherAgentIsForgottenHere` was expected to fail, and now has the nodes' message in its script. `PeerTrapsTest.everyAgentHearsOfAPeerThatIsForgotten` covers the nodes' part.
