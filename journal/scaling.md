# Scaling to 16 nodes a site

## Problem

Sixteen nodes should carry at least 80% of sixteen times one node's rate, and two sites of 32 cores should carry ten times
the peak within a round trip + 40 ms.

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

## On trunks

Commit `1d93396`, with [trunks](trunks.md). The 200 million subscribers ran on `cc57da8`. The curve is at the end. No run with many nodes on one machine came first: that machine had no cores free.

**Sixteen nodes carry 20 times the peak with no failure, but not on time.** Two carry 4 on time, so a node's own limit is about 2, and sixteen reach 1.25 each.

- **The rate was not the limit of being on time.** Sixteen nodes had 73%, 69%, 71% and 71% on time at 4, 8, 12 and 16 times the peak.
- **The slowest machine was.** At 20 times the peak, the generators on the two machines that lost about two cores had 4% and 5% on time, and those that lost none had 73% to 79%. At the site of those two, every agent's AIR p99 was
  over 109 ms. At the other it was 28 to 60. Four nodes fell from 99.97% to 79% in the step in which one host began to withhold 1.7 cores.
- **Choosing machines did not help.** The second run took the 32 of 56 that had lost least. Within two minutes one of those lost 2.3 cores. We had taken it for a property of the machine.
- **What is ours:** a hop inside a site waits for the pace, up to 2.4 ms with eight trunks a thread, and for up to two more threads. On undisturbed machines an AIR's p50 was 2 ms with one node, 3 with two, and 7 to 9 with sixteen, of which
  the echo's own trip is 3. The best generators of an earlier run of sixteen had 94% on time. So quiet hosts alone might not reach 99%.
- **With three sites it is worse:** 55% on time at 12 times the peak. A node then sends 17,500 packets a second, of which 10,000 are heartbeats and their acknowledgements.

The ULRs that failed after a node's kill mostly took 3 s, which fits three transmissions that each waited for a cancel that was lost with the node. With 200 million subscribers, 3,146 more failed with 3002 at one generator,
just after the node's return, while that generator ran 0.4 s late. Neither kind was traced.

The second run is incomplete through a mistake in our script, which kept to the clock while starved generators fell behind. It killed the 16 nodes under one generator, which then reported 17,150 missing cancels: its last ULRs were in the second of
the kill, and nothing ran afterwards. The two highest rates are void for that reason. The clusters of 2 and 8 were not founded, since a late node started after site c had been stopped.

### The curve

Each node has 2 shards and half a million subscribers, on a 6-core machine that also runs a generator with 12 MMEs (`hss load --home`). One site is dead. Each rate ran for 20 s, and is given in times the peak. Two figures are two runs.

| Nodes a site | Highest rate with 99% on time | Highest with no failed request | On time at that rate | A node's packets a second |
|---|---|---|---|---|
| 1, with no hop inside a site | 1.25; 2 | 2.5, the highest tried | 74%; 97% | 2,000 |
| 2 | 4 | 5, the highest tried | 93% | 5,000 |
| 4 | 2; 3 | 8; 10, the highest tried | 83%; 80% | 8,000 |
| 8 | None: 74% at 2 | 12 | 73% | 10,000 |
| 16 | None: 73%; 83% at 4 | 20 | 57%; 73% | 12,500 |

The goal for 16 nodes is 99% on time at 80% of eight times what two carry, which is 25.6, and it is missed. A bare echo among 16 machines, at 12,000 packets a second, had a p50 of 3 to 7 ms and a p99 of 13 to 24, and an attach makes two such trips.
Every run of 8 or 16 had a machine whose host withheld about two of its six cores, and each node serves a share of every agent's requests. The second run of 16 failed requests at 8, 12 and 16 times the peak.

| With three sites of 16 nodes | Result |
|---|---|
| One node is killed at 12 times the peak, and started 18 s later | No AIR or SRR failed. Of 21 million ULRs, 54 did, within 15 s of the kill. |
| 200 million subscribers | Loaded in 114 s. A node had 3.3 GiB resident and 2.4 GiB on disk. |
| Those at 20 times the peak for 90 s, with one node killed and started again | 53% on time. Of 45 million ULRs, 3,251 failed, and no other request. |

## On the flat path

Four nodes of one core each should carry three times what one does. This ran on one machine, an Intel Xeon, with a site dead, no standbys, and 500,000 subscribers and 50 MMEs for each node.

**The generator had spoiled every earlier run with a dead site and an even number of nodes, unless it gave `--home`.** One number chose both an MME's agent and the site to which it failed over. So half of the nodes got all of the dead site's MMEs: 67 MB a second against 33. We found it only by printing each thread's bytes.

| Run | One node: times the peak, % on time | Four nodes | Ratio |
|---|---|---|---|
| With that fault | 5, 96.8 | 12, 98.4; more was not tried | |
| Without it, on a host whose other cores were full. The one node's generator was 20 ms late. | 4, 83 | 12, 89; full at 13.5 | |
| Without it, one run straight after the other | 5, 97.0 | 14, 96.6 | 2.8 |
| The same pair | 5.5, 77.7 | 16, 76.2 | 2.9 |

So the goal is narrowly missed. At the end a request cost 3.7 µs in one node, and 4.8 in four. A profile of the second run at its limit had this:

| | µs a request |
|---|---|
| Writing trunks, half of it in the kernel | 0.31 |
| Reading them, with the poll | 0.20 |
| Requests that wait at a gate, and are so copied and matched twice | Up to 0.5, only while the nodes are full |
| The spool, which each node flushes by itself | 0.32, against 0.12 in one node of four shards |
| Eight compilers, in a run of a minute | 0.31 |

Calls between nodes stayed on the flat path: 0.4 to 0.8% of the work left it. The cipher was under a sixth of the trunks' cost. Most is paid for each write, and a process makes at most 4,000 of those a second however many cores it has.
So we did not rebuild the trunks: without Netty's pipeline they might save 0.15 µs on these nodes, and an eighth of that on nodes of eight cores. Half the writes would pass the goal here by arithmetic, but would add a wait to four hops of every attach.
Nodes of several shards, whose calls also change threads at each end, were not timed. Nor was one node of eight cores, since the generator then has none left.

### A pause that spread

In the first run, at 10 times, every node's turns rose from 1 ms to between 50 and 250 ms within one second. One node had a collection of 42 ms in that step, and no other had any.
The compilers then took a quarter of all cores for 5 s, and 287,000 AIRs failed. Straight afterwards the same processes held 12 times.
We take it that the pause sent all nodes down branches that they had never taken, so that their compiled code was thrown away together. The lab's build had no `hss prepare`, whose training plays such stalls.
