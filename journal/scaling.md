# Scaling to 16 nodes a site

## Problem

Sixteen nodes should carry at least 80% of sixteen times one node's rate, and two sites of 32 cores should carry ten times
the peak within a round trip + 40 ms. The figures are in `docs/performance.md`.

## What was tried

| Layout | Result |
|---|---|
| One 8-core load machine, with 600 connections to three sites, at the peak | AIR p50 47 ms, and connections reset. The machines' network runs in one user-space thread on each, which was at 97% with about 75,000 packets a second each way. The HSS used 3.5 cores a site. |
| 8 machines of 4 cores a site, 16 load machines, a 1.5 ms pace, a site dead, 6 times the peak | AIR p50 17 to 27 ms, and up to 9% of a load machine's attaches refused. The network took 1.3 to 1.6 cores of each machine, as much as the HSS. |
| 16 machines a site, with the HSS held to 2 cores of each | Ten times the peak for ten minutes, with 0.21% of attaches failed, but AIR p50 15 to 22 ms. |

## What limits it

- **Packets, not the protocol.** Every agent thread has a link to every shard. With 16 of each, a link carries about 2,000
  requests a second, so a batch is three messages even at a 1.5 ms pace. The cost of a request rises with the cluster until
  each message is its own packet, and then stays there. Fewer, larger machines are better than many small ones.
- **Uneven MMEs.** A connection belongs to one agent thread, and the busiest MMEs fill theirs first. The refusals fell on
  some load machines and not at all on others.
- **A dead node costs more than its share for a few seconds.** Its agent's ULRs and SRRs wait half a second for new owners,
  and its AIRs go to one other site. At 80% of the highest rate tried, 1.2% of attaches failed over the 20 s of that run.

## Wrong guesses, and what changed

- We took the first run's waits for our own, and profiled before looking at `top`.
- A bulk load through 24 agents at once pushed followers more than 4,096 entries behind. They were then sent their whole
  state, which slowed them further: over a thousand transfers were begun in a 110 s load. A follower that is in touch may now lag
  eight times as far. The next load, five times larger but through 12 agents, began only a handful.
- A node with 12.5 million subscribers on one shard took 24 s to read its disk, and about two minutes more to catch up,
  at 4 MB/s for each partition. The window of a transfer was doubled. That has not been timed at this size.
