# A slow node or a far site gives up its work

## Problem

One node of nine at a tenth of its speed made a third of its site's attaches late, for as long as that lasted. A site 300 ms away made 28% of the others' attaches late. Neither raised an alarm, since every detector measured silence, or round trips of over 0.4 s.
Beside a dead site every change needs both remaining replicas, so no choice of route helps. The slow node's peers and partitions must leave it.

## The signal

| Option | Verdict |
|---|---|
| Stolen time, or the wait for a core, from `/proc` | Each misses causes: a frozen process, swapping, the collector, a hypervisor that does not tell. The simulator could not play it. |
| The round trips that siblings measure | An echo waits up to 60 ms for the next heartbeat, which hides stalls of 10 ms. It would also need a vote. |
| The waits of requests | They rise at every node that calls the slow one, and an empty node has none by which to recover. |
| **The share of the time in which a thread's next turn is overdue** | Chosen. It costs a few additions in each turn, and works on an idle node. |

A turn is overdue after 6 ms, since an idle thread sleeps for 5. Stalls of a third of the time read as 17 to 41% in bursts of 10 or 50 ms, beside 0 to 9% at the siblings on four crowded cores.
A node judges itself, so one that is slow only in its network interface is not found. Nor is an agent that is a process of its own.

**A wrong guess.** We took a sibling that is not late for one that has room. But at eight times the peak, healthy threads' turns averaged 5 to 11 ms. So the busiest node would stand out just when its siblings could bear no more.
CPU time cannot tell, since every thread then used 87% of its core. A node now also says how much of its time goes into turns of 2 ms with 16 calls or more. One with half is no yardstick, and takes no share.
Those two limits are reasoned from a turn of about 1.2 ms ÷ (1 − load), and were not tuned. As a second guard, an eviction ends if the site then refuses requests.

**On real machines,** with 200 million subscribers, a host with 45 to 60% of its time stolen was evicted unasked. But so were healthy ones, in three cases.

- At twelve times the peak, two nodes stood out for the load itself. They were evicted in the lull that followed, since their siblings were then idle, and the next load failed requests. Now every condition must hold for all the seconds before a step, and a sibling that was busy has no room for 30 s. The partitions wait 7 s behind the peers, where it was 3, so that a node can show that it only had too many of those.
- An idle node took 50 million subscribers back, was late for that work, and was evicted again, twice. A node that copies partitions now takes no step. So a real fault goes unnoticed meanwhile.
- A restarted node with 40 million subscribers was late while it applied what it had missed, and was on probation 2.5 s after it opened. That catch-up now counts as copying. Being behind at any later time does not, since a slow node may always be.
- The only source of a rebuild was late for sending, and was evicted in the middle of it. 4.3 million AIRs failed in that run. Nobody is now evicted while any node copies.

These three changes were not run on real machines.

Counting only the time in which the thread is off its core would mend both at once. But a guest may book stolen time as the thread's own, which would hide the very case that matters.

## Who decides

No promise rests on the verdict: an eviction is a drain that nobody typed. So there is no vote, and nothing on disk. A restart forgets the relapses, which suits a repaired host.

Two nodes of a site are not evicted together, without a lock. Each says that it is slow for 4 s before its eviction, and needs word under 3 s old that no sibling is.

A slow replica calls itself `SLOW`, as one with a slow disk does, and not `UNFIT`. An unfit one would be refused as the next owner, and beside a dead site the other site could then neither stop nor hand a partition over.
It yields ownership only if both other sites serve, since the change needs it otherwise.

## Peers

An agent knows which peers the other agents hold, so it sends a DPR only to those. We had planned to demand another agent of the same site. But an MME with one connection to each site would then never leave, so any site will do.
Two agents could each leave a peer to the other. So each first says for a second that it dismisses, and does not count one that does.

The load generator's MMEs used to dial the site's next agent after a close, and stay there. All of one node's then landed on one sibling, and none came back. Each now has an agent of its own, and a spare while that is away.

## Partitions

With three sites, a drain used a move. The simulator cut the site off in mid-eviction, and 6 of 12 runs then refused AIRs, since the new replica was recovering. That is a stated limit of moves, but nobody had asked for this one.
Drains and evictions now use the live hand-over with three sites too, and all 12 pass. It also spares the wide-area links. A change of the cluster file still uses a move.

## A far site

A site goes by the shortest round trip of each second, which no slow node or lost packet lengthens. Lowering the old limit of 0.4 s was the other way, but that limit also chooses routes and lengthens elections.
A far site keeps its peers, which are presumably near it. If only one link is long, nothing moves below 0.4 s.

## In the lab

One run each of `hss lab slow`, at 2% of the peak and 100,000 subscribers. The whole lab shared four cores with other work, so the calm figure varied from run to run. No request failed in any.

| p99 of attaches, ms | Before: calm | With the fault | After: calm | With the fault, once healed |
|---|---|---|---|---|
| One of four nodes stalled in bursts of 10 ms, beside a dead site | 152 | 186 | 109 | 136 |
| In bursts of 50 ms | 152 | 305 | 109 | 116 |
| The same, with 256 partitions in place of 32, on busier cores | | | 182 | 141 and 248 |
| The same, with 96 partitions and the final rules, from 25 s on | | | 127 | 128 and 124 |
| Site a 300 ms away, measured at the worse other site | 102 | 317 | 106 | 77 |

The runs before had 256 partitions for the stalls. With the partitions 3 s behind the peers, a node with 8 of them was empty 12 s after its stalls began. One with 64 on one shard needed about 11 s for the hand-overs alone.
In the run that ended at 248 ms the siblings were late too. The eviction began 9 s later than usual, and they had ended it 50 s after that.

Four nodes were drained and restarted in turn beside a dead site, and no request failed.

**What failed.** Each DPR first waited for the last peer to close. A node that was frozen for 300 ms of every 330 then needed a second for each, and failed AIRs for all 45 s of the run.
DPRs now keep to the clock, and in the same run failures ended after 15 s. Such a node counts as silent, so it hands nothing over. Its partitions are served by the other sites, and are rebuilt only once it is stopped.

An overload of 2.2 times the capacity, at two sites of two nodes, put nobody on probation.

## At the peak

One run with 40 million subscribers, four nodes on eight cores a site, and one site dead. The hypervisor took about 8% of the time, and the three changes from real machines were not yet made.

The alarm named the right node for bursts of 10 and of 50 ms. With the second, 64 to 94% of attaches were within 100 ms until the eviction had ended, after 28 s. Then 96 to 100% were in 12 of 15 samples, and 66 to 83% in the rest.
Three nodes were then restarted in turn, in 37 s each. No sample showed a failed request. The fourth was 25 to 40 s overdue when a time limit ended the run, so there is no verdict. It may have been evicted for taking its partitions back.

A later run with the final rules (`1f916adf`) had 8 million subscribers, and four cores a site. It passed, with no failed request. [The manual](../docs/development/self-healing.md#a-slow-node-or-a-far-site) has its waits.
All four restarts ended, 27 s apart. Meanwhile the attaches' p99 was 303 ms, and their p99.9 was 1.6 s.

## Just after a start

In an audit on six crowded cores, half of 30 probations began within 15 s of a start, while the node loaded and compiled its code. One node was evicted 3.7 s after it had logged its start, since its shards had run before that. No AIR failed.

We tried allowing no eviction in a node's first 10 s. `aNodeThatCrawlsTooSlowlyToBeHeardStillSendsItsMmesAway` then failed, and rightly: a node that restarts on a sick host would keep its MMEs for that long. A needless eviction only moves them, so we undid the change.
