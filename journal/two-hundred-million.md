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

The rules of [probation](probation.md) were changed for these. **No run at this size has followed.**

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

### Eight cores against four

A second question, for one machine of 32 cores, since ours was full of tests: does one node of 8 cores carry 1.8 times what one of 4 does?
