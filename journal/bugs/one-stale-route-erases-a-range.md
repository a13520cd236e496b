# One stale cluster file made a Reset erase a range's registrations

**Found by** an independent tester of Diameter peers, on the real system.

**How it showed.** A range moved here. One site's copy of the cluster file had a typo, so its reload failed and it kept the route.
Phones registered here through the other sites. `hss reset --prefix` exited 0, and their acknowledged registrations were gone.

**Cause.** It came with the fix for stale MMEs after a second migration. A Reset of a range that is routed away drops the range's
registrations, and each agent judged "routed away" by its own file alone.

**Fix.** The command first asks every agent which of the ranges it routes away. If they differ, it sends nothing. It lets the agents drop
registrations only if every agent of the cluster has answered, and the API drops none unless it is told to.

**An idea that I dropped.** An agent could erase only what was registered before it learned of the route. It forgets that time when it restarts.

**Cost.** While an agent is dead or cut off, a range that has gone back keeps its registrations here, and the command exits 1 until it is run again.

**Test.** `ResetAgentsTest`, with played agents, and `ResetCommandTest.anAgentSaysWhoItIsAndWhichOfTheResetsRangesItRoutesAway`.
