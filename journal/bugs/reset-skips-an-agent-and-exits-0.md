# A Reset left out the MMEs of other agents, and exited 0

**Found by** an independent tester of Diameter peers, who typed a migration's steps as the manual gave them.

**How it showed.** One MME was connected only to sites b and c. `hss reset --prefix` with site a's address exited 0, and that MME had no RSR.
Its phones got no texts until they attached again.

**Cause.** The command failed only for an MME that the cluster knew and had not reached. In a first migration no phone is registered here, so the cluster
knows no MME. The same holds after a restore, for an MME that is newer than the backup. The manual's step also left out `--also`.

**Fix.** Each agent gives its own name and those of all agents. The command names any that has not answered, and with `--prefix` it then exits 1. With `--dir` it now asks
every agent of the lab, and not only each site's first.

**What failed.** At first it exited 1 with no prefix too. That broke an earlier tester's restore, in which one agent reached every MME. The backup names the MMEs, so such a Reset now only warns.
An MME that is newer than the backup, and only at an agent that was left out, is then missed with exit 0. The restore's steps name every agent.

**An option that lost.** The nodes know which peers each agent has, so the command could have failed only when an MME was really left out. They know
nothing of an agent that is cut off, nor of quiet MMEs behind a relay.

**Cost.** A script that gives a prefix and names one agent still sends that agent's RSRs, but now exits 1.

**Test.** `ResetAgentsTest.anAgentThatIsLeftOutFailsTheCommandAndKeepsTheRegistrations`.
