# A last site's backup held half of a swap that many others had followed

**Found by** the developer of [the first mending](local-backup-holds-half-a-swap.md), a model, and left behind a warning for two releases.

**How it showed.** A node of the last site had missed swaps, and its sibling had seen over 64 KiB of later ones in a partition. Numbers were then on no SIM or on two, and the command could only say that "older SIM swaps are no longer remembered".

**Cause.** The steps by which a backup mends the stale SIM lay in a ring.

**Fix.** From level 10, each SIM also keeps its own steps, off the heap (`KeptSwaps`). The old SIM keeps the service that it gave up, and the new one the chain that brought it. A local backup reads them in pages, and holds on to only those whose other SIM is stale. The mending itself is unchanged.

| Option | Verdict |
|---|---|
| Keep the service in the retired row, and hand a count of swaps on | The first half is what we built. A count needs an id for each service, and a join over all of them. The chain that a new SIM already inherits does that job. |
| Keep the service for good | It would keep the numbers and call settings of deleted subscribers. |
| Forget a step once all three sites have both halves | It needs a further step and a watch, and a ring that grows without bound while a node is away. |

**What stays.** A deletion or a new use of the old SIM drops the service, and only the ring then has it. If that has moved on too, the stale new SIM is named, and the command exits 1.
A swap that both of its partitions missed leaves no trace, so a SIM that has missed three versions is still named as doubtful.

No backup could mend those cases, since no disk of that site has what is missing. Only keeping deleted subscribers' services could prevent the first.
An export used to lose the number also if the site never had the new SIM. It now puts the old SIM back into its swap, as a backup does (`anExportLeavesTheNumberOnTheOldSim…`).

**Cost.** By the layout, about 300 bytes a swap for good, up to 1.5 KB at the end of a long chain, and the old SIM's Sh data while that is stored. A local backup or export reads each SIM that was ever swapped once or twice more. We did not time that.

**Test.** `TornCopyTest.aSwapIsMendedHoweverManyHaveFollowedIt` on real processes, `KeptSwapsTest`, and the planted bug `old-sim-keeps-no-service`.
