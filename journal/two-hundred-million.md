# Four nodes a site, and 200 million subscribers

## The question

Can four nodes a site carry 200 million subscribers at 2.1 million requests a second, from 1,000 uneven MMEs, with a site dead? If not, what do they carry, and what gives way first?
How long does a lost host with 50 million take to be rebuilt under load?

One machine of 32 cores cannot say. The two sites' tables alone are 100 GB, and the checkers need 58 GB more. With 12 million, four nodes of 2 shards and 1,000 MMEs, it had 97 to 98% on time at 4 times the peak.
At 8 it failed requests, with the generator up to 92 ms late. There, the nodes of a site shared their cores, and one proxy thread carried all traffic between the sites.

The smallest cluster that answers it has eight machines of 8 cores. The dead site needs none. Each generator runs beside its node, because these machines' network
[cannot carry](scaling.md#what-was-tried) the packets of 1,000 MMEs.

## The runs

Commit `1cb15cf4`, with 256 partitions, and 4 shards a node. The machines were virtual (AMD EPYC), on shared hosts, with 60 ms between the sites. Their network runs in software, and took about a core of each.
The cluster stood for 37 minutes. Each run was made once. Waits are the worst generator's, in ms. No checker found a violation. The ten-minute run alone checked 608 million SQNs, 18 million queries and 134 million cancels.

| Run, in order | The MMEs' other agents | On time | Attach p50 / p99 | Attaches failed | What happened |
|---|---|---|---|---|---|
| Eight imports of 25 million | | | | No row | 244 to 282 s. Meanwhile b-node4, whose host stole half its time, was evicted. |
| 8 times the peak | The other site's | 91% | 90 / 169 | 0 | Site b had three nodes. The figures leave out the generator on the bad host, which had 0% on time. We then replaced that machine. |
| 12 times | The other site's | 36% | 209 / 3,621 | 1.4% | One generator ran 1.4 s late. |
| 10 times | The other site's | 36% | 2,195 / 7,307 | 2.5% | A node of each site had been evicted in the pause before. |
| 10, 16 and 10 times, 20 s each | None | 56%, 43%, 89% | 199 / 4,588, 113 / 1,802, 90 / 171 | 10%, 8%, 0 | a-node1 was still taking its partitions back. Site b's generators had a p99 of 179 to 229 at 16 times, and 147 failures. |
| 3 times, and 333,000 attaches a second: 200 s | None | 88% | 94 / 151 | 0 | |
| The next 200 s | None | 81% | 96 / 1,802 | 0.14% | a-node4, at 25% steal, was evicted for 20 s. All failures came then. |
| The last 200 s | None | 56% | 113 / 11,600 | 11% | a-node4 was killed, and its disk deleted. Its own generator is left out. |
| 15 times, and those attaches | None | 27% | 214 / 2,605 | 17% | Three of the eight generators had no failed attach. |
| Three times that | None | 0% | 6,717 / 9,437 | 67% | 550,000 to 610,000 attaches ended well each second. The generators ran up to 7 s late. |

## The answer

They carry 950,000 requests a second with an attach p99 of about 150 ms, and complete 1.7 million at most. That leaves each request 18 µs of the 32 shards' cores, of which they used 14. One node a site with 200 MMEs needs about 9.

- **The slowest agent refuses first.** At the goal's rate one machine failed 71% of its attaches, while three failed none. Its shards had also used the most CPU at every lower rate. Nothing moves MMEs from a full node to a sibling with room.
- **A node's threads are uneven.** Two nodes had shards at 87% and 61% of a core. Three trunks of calls lie on four threads, and connections are [dealt blindly](packets.md#uneven-threads).
- **Sockets are a third of the work.** In one profile at 10 times, sends to MMEs took 18.5% of a node's CPU, the poll and the reads 10%, and the trunks' writes 5%. On loopback, a send also pays for the generator's side.

The lost node's partitions came back at about one a second: 2 of 64 after 21 s, 33 after 55 s, and all after 100 s. All came from its twin, since sites of one shape have one layout. A layout that differed between sites would give a rebuild four sources, at the price of the twins' trunks.

## What only these machines showed

Eviction did its job once, on the worst host. It then did harm in three ways, none of which a small lab can show, since its partitions move in milliseconds.

1. Nodes that the load itself had made slow were evicted in the lull after it, when their siblings were no longer busy.
2. With no traffic at all, a node that took 50 million subscribers back was slow for that reason. It was evicted twice in a row.
3. The only source of a rebuild was slow for sending, and was evicted in the middle of it. Its generator then ran 11 s late, and accounts for 3.1 of the 4.3 million AIRs that failed.

The rules of [probation](probation.md) were changed for these.

A node that had stood in kept the memory: 14.8 GB resident, against 11.7 before.

## Our own mistakes

- The first run pinned shards to the cores that take the machines' interrupts.
- MMEs that failed over to the other site put 150 MB/s through a machine's software network, which is about all that it carries. From then on they had only their own agent. So no run shows MMEs that move off a lost host.
- Each generator's start touched 7 GB on all cores, beside the node. We later held it to half of them.
- Three runs did not start, for an option given twice, and we noticed only after three minutes.

## Again, on the flat path

The question, written before the machines were borrowed: the flat path halved a request's cost on one machine, so do the same eight machines now carry 2.1 million requests a second for ten minutes?
If not, which rate holds, and is the limit packets, stolen time, memory, one full thread or the generator? What does a host's power cut cost at that load?
One machine still cannot hold the tables and the checkers, and eight of 8 cores are still the fewest that can.

### The second set of runs

Commit `4b88583b`, with 96 partitions, no standbys, and 4 shards a node, each pinned to a core. The machines were again virtual (AMD EPYC), with a network in software, and stood for 40 minutes. One that stole 10% was replaced before the import.
Each generator ran beside its node, with 125 MMEs that had no other agent. The target is 1,233,000 AIRs, 708,000 ULRs and 150,000 SRRs a second. Each run was made once. Waits and lateness are the worst generator's, in ms.

| Run, in order | Requests a second | Attach p50 / p99 / p99.9 | Attaches failed | Generator late at p99 | Stolen, % at most |
|---|---|---|---|---|---|
| 20 s, generators of 2 pinned threads | 2,090,000 | 117 / 774 / 840 | 0 | 655 | 1 |
| 25 s, the same with turns of 3 ms. Void: the generators were full. | 2,090,000 | 5,308 / 7,143 / 7,176 | 0 | 6,980 | 7 |
| 20 s, and from here on 3 free threads with turns of 2 ms | 2,090,000 | 129 / 287 / 393 | 0 | 41 | 1 |
| 25 s. Seven generators had a p99 of 137 to 281, and were 11 ms late at most. | 1,390,000 | 108 / 1,335 / 1,573 | 0 | 901 | 6 |
| **Ten minutes** | 2,090,000 | 126 / 2,966 / 5,210 | 0.35% | 1,180 | 4 |
| 130 s, with a host's power cut and return | 1,830,000 after the cut | 659 / 4,948 / 6,455 | 31% | 3,097 | 3 |
| 45 s, soon after that | 950,000 | 94 / 1,237 / 1,655 | 0.02% | 9 | 5 |

No checker found a violation. The ten minutes checked 1,551 million SQNs, 94 million queries and 248 million cancels. After the power cut, `hss partition compare` found all 96 partitions alike, in 80 s.

### What limits it

**The rate is carried, and the goal is missed.** The last run completed 1.7 million at most. In the median second of the ten minutes, the generators' attach p99 was 157 to 189 ms, against 150.
We found no rate at which a whole run held the goal. The median second at 950,000 had about 125 ms, but that run had two stalls, which we did not trace.

| A machine's 8 cores in the ten minutes | Cores | Waiting for a core, in one sample of 10 s |
|---|---|---|
| Four shards | 3.1 to 3.3 | 0.5 to 0.7 |
| The generator | 1.7 to 2.0 | 0.5 to 0.7 |
| The software network, which sent 70 MB/s in 8,000 to 10,000 packets | 1.1 | 0.6 to 0.7 |
| The log's thread. A flush took 2 to 6 ms. | 0.1 to 0.2 | 0.1 to 0.3 |
| Idle | 0.8 to 1.4 | |

- **The usual wait goes with full machines.** The log's thread and the network's relaying threads waited for a core about as long as they ran, or longer, and an attach passes them several times. The fullest machine had the worst waits. No shard was much fuller than its neighbours.
- **A lower rate frees little.** At 950,000 the machines were only 20 to 26% idle, and the kernel's share rose from 36 to 41%. So the cost goes by turns and packets, of which 75,000 to 135,000 a second pass the loopback. We did not try fewer MMEs, which would prove that.
- **Memory and disk were no limit.** A node held 12.9 GiB, which is 277 bytes a subscriber, and 14 to 15 GiB of disk. Collections stopped it for 0.4 to 0.8 s in all.

All but 1,400 of the 1,470,000 failed attaches fell into two spells.

| Second | Failed | Cause |
|---|---|---|
| 308 to 321 | 224,000 | **The generator.** All four at site b took 3 GB at once, stood still for 3 s, and then sent their backlog. That is the size of their table for one more site's INDs. We had given both sites one address, so they had reserved one. Site a's did the same in their warm-up. |
| 469 to 501 | 1,244,000 | **Stolen time, at first.** One host stole 16 to 30% for 20 s, and its node went on probation. But the worst seconds came 10 s after that, at all eight nodes, and are not traced. |

### The power cut

A node of site a was cut off and lost its power, with its generator. Only its spool and one of its four shards lay on the disk that drops unsynced writes, since that disk is small. Its witness was deleted. The generators stalled for memory several times in this run, so the failures are upper bounds.

| Seconds after the cut | What happened |
|---|---|
| 12 | Its siblings began to rebuild its 24 partitions. They had 2 after 40 s, 11 after 67 s, and all after about 100 s. The twin sent up to 240 MB/s, its traffic included. |
| 5 to 75 | 30% of the attaches failed. That fell to 11% by 95 s. |
| 59 | The node was started again. It had read its disk after 36 s, and knew that it had to recover. |
| **97 to 117** | **68% failed, at both sites.** Up to five of each site's 16 shards did not answer, and `DISK_STALLED` rose. |
| 114 | Every partition was served again. Within two more minutes the node had its own back. |

The last spell is the product's. Nothing was stolen, disks were hardly waited for, and a quarter of the cores were idle. At each of the three stand-ins one shard at a time ran at up to 99%, while the others fell to 55%.
One closed its links because "a thread here does not take what it sends". So we suspected that ending a rebuild, or handing a partition of 2 million back, holds a thread for seconds. Both guesses were wrong.

### The cause of that spell

The generators were not at fault: they reported each second, and their threads ran at 40%. The spell began in the second in which the returning node linked, before anything was handed back.
Such a node offers its stand-ins its tables of INDs. It sent a piece of 32,768 rows for each partition at each tick. A piece filled the successor's whole ring in the witness, so nearly every row went to the spill, at three system calls.

One machine shows it with partitions of the same size: 8 million subscribers in 4 partitions, two nodes of two shards a site, site c dead, and 65,000 requests a second on 16 cores of a Xeon.
After 24 million AIRs at site a, a node was killed, rebuilt at its sibling, and started again. Each run was made once, and the second began with the tables that the first had left.

| | Before | After |
|---|---|---|
| Failed requests | 57,635 | 0 |
| Seconds with under 99% on time, from the return on | 13 | 3, the worst with 85% |
| The stand-in's CPU for the merge, in a profile of 25 s | 10.7 s, of which 8.5 in the spill | 2.2 s, of which 0.03 |

In a third run the node was rebooted, and linked 5 s after its rebuild had begun. Its partitions' ULRs and SRRs failed for the 17 s in which they had one replica. Nothing failed after that, and they moved back under the load. The eight machines were not tried again.

| Option | Verdict |
|---|---|
| The successor queues the pieces and merges a few rows a tick | Not built. It would hold up to 32 bytes a subscriber on its heap, as the sender did. |
| Offer nothing from level 9 on, since the log has the slots | Not built. The log lacks the MMEs' names, and what a node gave while it was cut off. |
| **The sender makes one piece of 2,048 rows a tick, for all its partitions together** | Built. A shard's 12 million rows then take a minute, in which the stand-in is on the other half of the INDs. |

Three more steps went by the size of a partition.

- The sender encoded all its tables in one tick. It now reads the lane's rows as it goes, and those outlive the lane for that.
- A successor that was still recovering collected all pieces, and merged them at once. It now gets only the first until it runs.
- A node that recovers after its stand-in was lost takes the log's order for every row, which also went through the ring. Those rows now go to the write-ahead log alone, since the lane flushes before it opens. That is still one step, as is the copy of a retiree that returns. We have timed neither.

The spill now looks at the free space once in 256 entries, which saves two of its three calls for any other overflow.

The generator's own stalls came from huge pages. A table that it had not reserved was cleared 2 MB at a time by the first random visits. Such a table now lies on small pages.
Alone on this machine, 100,000 random visits a second to a new table of 3 GB fell behind by 197 to 238 ms on huge pages, and by 2 to 3 ms on small ones, in three runs each. The large machines had taken 3 s.

The first run also counted four spoiled held vectors, all at the stand-in and asked for before the stall. The likely cause is that a stand-in stores an AIR's slot before it answers, so an AIR that then times out has taken an IND and no SEQ.
A story with a hung disk showed that. The promise counts such an AIR as a fetch, but the check counts unseen fetches by their SEQs.

### Also seen

- The import took 451 to 509 s from site a's machines, and over 590 s from site b's, where our time limit ended it. `--resume` finished it. The earlier hosts had taken 244 to 282 s. Each node had about ten full collections of 130 ms by then.
- These kernels are built without SCTP, so its speed is still unknown.

### Eight cores against four

A second question, for one machine of 32 cores, since ours was full of tests: does one node of 8 cores carry 1.8 times what one of 4 does?

The first machine was void: its host stole 44 and 13%. On a second AMD EPYC, each size ran once, with 6 million subscribers and steps of 5 s. No request failed.

| Cores a site | Times the peak | On time, % | Stolen, % | Generator late at p99, ms |
|---|---|---|---|---|
| 4 | 8, 10, 12 | 75, 62, 20 | 2.2, 1.0, 0.7 | 1 |
| 8 | 14.4, 18, 21.6, 25.2, 28.8 | 98, 95, 97, 84, 80 | 7.0, 3.2, 0.7, 0.3, 0.1 | 2 to 8 |

The benchmark ended the first run at 12 times. Eight cores had more on time at 1.8 times each of its rates, so this pair meets the goal. But four cores did worse here than on [other hosts of this kind](time-table.md), and neither size was driven until it failed. So it gives no exact ratio.
One node of 8 cores a site so served 2.7 million requests a second with a ULR p99 of 109 ms, where four nodes on the software network were later at 2.1 million. It held only 6 million subscribers, and its generator had cores of its own.
