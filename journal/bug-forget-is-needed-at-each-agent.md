# `hss forget` is needed at each agent that routed the MME's ULRs

**Open.** No fix was tried.

**Found by.** A model, while it [let the command take an MME off a migration's Resets](bug-retired-mme-fails-every-reset.md).

**How it shows.** Another agent still lists the retired MME, so its `hss reset --prefix` names it and exits 1, until it gets the command too or restarts.

**Cause.** Each agent keeps its own list in memory, and the nodes pass the command to no agent. A fix would keep the list in the cluster, beside the old HSS's names.

**Test.** `MigrationTest.anMmeThatIsForgottenAtAnotherAgentIsForgottenHere`, expected to fail. Its two agents have scripted nodes, so a fix must also add the nodes' part to the script.
