# The load took a hidden failover for a spoiled vector

**Found by** the background load of the audit. It counted [seven violations in a resize](../audit-of-keys-rights-and-the-relay.md) without naming their kind, and later [four held vectors](../check-of-0.8.0.md#wrong-answers) in the drills, all on starved cores.
The load now prints each violation's promise and evidence as it finds it.

**How it showed again.** `lost_nodes`, on 4 cores beside 2,000 requests a second, had one: an IND passed on after "4 other MMEs at most", across a restart. But the IND was site a's, and only site b had restarted. So no table was lost, and one MME had gone uncounted.

**How we traced it.** In a build for the purpose, each node logged every vector that it issued, and the load every answer. That gives the true order at each site, with no excuses.

| Run | Cores | AIRs served | INDs that passed to another MME | Too early | AIRs served unseen | Of those, unsuspected |
|---|---|---|---|---|---|---|
| `lost_nodes`, its first five minutes | 3 | 424,794 | 16,582 | 0 | 2,971 | 8 |
| Two sites grow and shrink, and one is wiped | 4 | 1,636,353 | 153,476 | 0 | 883 | 1 |
| The commit and the load of the seven: a lost disk, the three faults before their resize, and three resizes | 7 | 9,625,268 | 1,205,598 | 0 in the moves | 4,371 | 0 |

The last run had 1,815 too early after its closing wipe of a site, which had also been rebooted in a split and resized. Each was across a jump of SEQs, for which the load promises nothing. We did not hold them against [the table of limits](../../docs/development/corner-cases.md#held-vectors-and-restarts) one by one.

**Cause.** An agent whose own node is silent for 0.2 s sends new AIRs to another site at once. If that one falls silent too, and its own node is back, it asks its own. Both give the MME an IND, as the manual says.
The eight were answered by their own site in 42 to 85 ms. The load suspected a failover only from 100 ms on, or if another site's vector came.

**Fix.** It also suspects an AIR of over 5 ms if its site has meanwhile answered one that waited 0.2 s. That covers all eight, and suspects 1.5% more of that run's AIRs. The simulator already suspected every AIR of over 5 ms.

**What we rejected.** A gap in the site's SEQs would be exact, but a new epoch hides it, as it did here. Suspecting all AIRs beside one of 100 ms would blind the check in every overload. Waiting for another site's vector covered only three of the eight.

**What is not proven.** The records of the four and the seven are gone. The four fit this cause: they too came with 4 other MMEs at most, in these drills. Stand-ins have had fixes since, which may account for one.
For the seven it is a guess. A new node's start stalls the others on starved cores, but the third run did not bring them back.

**What reading ruled out for a move.**

- A lane issues nothing once its table may have been released, and the successor has that table before it opens.
- The load's checks of splits need marked faults, and those of cancels run only at the end, so neither could count.
- A shed SRR's 5012, of which that campaign had 1,317, was taken as in doubt.
- The load subtracts its own stalls before it calls a ULR a straggler.

**Test.** `VectorCheckTest.soMayAQuickOneThatMetAStallOfItsSite` failed without the fix, and holds both of its edges.
