# Tuning for the storm

## Problem

At the storm's rates with a site dead, 4 shards and 3 agent threads gave an AIR p99 of 9.3 ms and a ULR p99 of 86 ms, against
goals of 5 and 70. We suspected the collector, first touches of the heap, and too many threads.

## Options

One run each of `hss bench --subscribers 4000000 --scale 3 --kill-after 0 --warm-up 22s --duration 18s`, on 32 AMD EPYC vCPUs.
Flags applied to every process, the generator too. Shenandoah is generational, with huge pages and `-Xms1g`. "Touched"
adds `-XX:+AlwaysPreTouch`. CPU is that of nodes and agents.

| Collector | Shards, agent threads | Other | AIR p50 / p99 / p99.9, ms | ULR p99 | CPU, µs a request |
|---|---|---|---|---|---|
| ZGC | 3, 3 | | 2.4 / 5.9 / 24 | 73.2 | 33.3 |
| ZGC, touched | 3, 3 | `-Xms1g`, no uncommit | 2.5 / 6.4 / 19 | 73.7 | 34.4 |
| Shenandoah | 3, 3 | | 2.7 / 6.5 / 12 | 78.3 | 36.0 |
| Shenandoah, touched | 3, 3 | 2 concurrent collector threads | 2.5 / 5.4 / 68 | 77.3 | 34.0 |
| Shenandoah, touched | 3, 3 | pace 150 µs | 1.9 / 6.9 / 84 | 74.8 | 41.6 |
| Shenandoah, touched | 3, 3 | pace 800 µs | 3.6 / 7.4 / 101 | 76.8 | 26.6 |
| Shenandoah, touched | 2, 3 | 7 generator threads | 2.7 / 7.7 / 66 | 80.4 | 30.4 |
| Shenandoah, touched | 3, 5 | | 2.4 / 6.6 / 85 | 79.9 | 42.6 |

The guesses about the collector and the heap were wrong: neither moved p99 beyond the noise. Five of the six Shenandoah
runs have a p99.9 above 60 ms. We did not find which process stalls; the generator's heap grew to 11 GB in them. A
shorter pace buys half a millisecond at the median for a fifth more CPU, and nothing at p99.

We did not build a hold on each Diameter connection's writes. Like a longer pace it would trade waits for CPU, and the
waits already miss their goal.

## Choice

ZGC and the 400 µs pace stay. The lab gives a site 3 shards on 32 cores, down from 4.

## The generator was part of every wait

Its own pace was in each AIR's wait twice, its heap grew for as long as it ran, and the WAN proxy waited for a core. [Those
were fixed first](checking-under-load.md), and only then did the flags below show anything.

| Tried on nodes and agents, at the storm's rates with a site dead | Result |
|---|---|
| Compact object headers | No gain |
| Generational Shenandoah again, three runs | AIR p99 6.9 to 7.9 ms, no better than ZGC |
| `-XX:SoftMaxHeapSize=400m` | The collector ran without rest: 42 µs a request at the nodes |
| A pace of 800 µs at the agents alone, three runs | Agents 14.7 µs instead of 17.5, and p99 0.4 ms higher |
| **1 GiB of heap touched at the start, and no uncommon traps** | p99.9 of 3.6 and 3.7 ms, against 4.5 and 15.7; 5% less CPU |

The last row is two runs each, so the gain is likely and not proven. It was kept because its cost is small. Without traps
alone, steady load had shown no gain. They are off for the sake of failovers, which take branches that no profile has seen.

## Three shards were too few

The change from four shards to three had saved CPU on a fast host. On a slower one, with 40 million subscribers at the storm's
rates, it made us worse than the baseline in three runs out of three: AIR p99 of 52 to 98 ms against 22 to 28 with three sites, and
18 to 26 against 9 to 13 with two. We suspected the collector, the stretched turns and the new JVM flags.

The collector's log had no pause over 5 ms. A watchdog that sampled every turn over 10 ms found ordinary code, in spells of up to a
second in which one shard simply fell behind. A shard that is 70% busy has no room for a moment at half speed. At five times the peak,
with 12 million subscribers and three sites, two alternating runs each:

| | AIR p99, ms | AIR p99.9 | Attaches on time, % | Nodes, µs a request |
|---|---|---|---|---|
| The baseline, 4 shards | 109, 6.4 | 174, 17 | 96.2, 99.995 | 18.0, 18.3 |
| 3 shards | 5.5, 12.3 | 93, 50 | 99.3, 98.9 | 12.4, 13.2 |
| 3 shards, no stretching, twice the heap | 8.3, 18.4 | 52, 59 | 99.2, 98.1 | 13.2, 14.1 |
| **4 shards** | 9.7, 7.0 | 19, 15 | 99.86, 99.95 | 16.3, 16.6 |

The lab has four again. The table also shows that most of our gain in CPU over the baseline had been the missing shard: at equal
shape it is 9%. Lesson: compare at equal shape, and on the slowest host.

## The tail on slower hosts

The fourth shard did not close the gap there: AIR p99 with a site dead was still 21 to 26 ms against the baseline's 9. Crossing the
generators and the servers, with 16 million subscribers and three sites at the storm's rates, gave these AIR p99s in three
alternating runs:

| Servers | The baseline's generator, ms | Today's generator, ms |
|---|---|---|
| The baseline | 22, 67, 10 | 13, 10, 11 |
| Today's | 89, 116, 104 | 47, 46, 31 |
| Today's, without stretched turns, just restarted | 139, 119, 230 | |

The baseline's generator always ran first, on colder servers. So the cause is in the servers or the lab, and is not the stretching.
The generator itself ran about twice as late beside today's processes, which points at something that takes the whole machine.
Not yet tried: the WAN proxy without real-time priority, the JVM with its traps back, and a bisection.
