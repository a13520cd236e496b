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

The baseline's generator always ran first, on colder servers. So the cause was in the servers or the lab, and was not the
stretching. The generator itself ran about twice as late beside today's processes, which pointed at the whole machine.

### The cause: the WAN proxy's real-time priority

We suspected that priority, the JVM's flags, first touches of memory, and the disk. Each row is one run of the same load, in which
`chrt` switched the proxy's priority every 6 s. The ranges cover each second's AIR p99, without the first after a switch.

| Servers | Ordinary priority, ms | Real-time, ms |
|---|---|---|
| The baseline | 10 to 19 | 77 to 157 |
| The baseline, without uncommon traps | 10 to 30 | 104 to 220 |
| Today's | 8 to 28 | 33 to 127 |
| Today's, with traps | 8 to 15 | 20 to 36 |
| Today's, with the baseline's heap flags | 9 to 16 | 31 to 96 |
| Today's, with both | 7 to 37 | 18 to 60 |

The tail followed all 18 switches, and the baseline got it too. The other guesses were wrong: the compilers used at most 0.3 of a
core, there were at most 6,000 page faults a second, and today's servers wrote 110 MB a second against the baseline's 150 or more.

With the priority, the agents' threads waited about twice as long for a core, although 6 to 9 cores were idle. Probably a real-time
thread keeps taking its core from a busy thread that the kernel is slow to move; we did not trace that. These hosts ran Linux 6.18,
and the fast one 7.3, so the kernel may matter as much as the speed.

The proxy now has ordinary priority, and is 0.4 to 1.1 ms late at p99. Three alternating runs each of
`hss bench --subscribers 40000000 --scale 3 --warm-up 30s --kill-after 30s --duration 90s`:

| | The baseline | Real-time, on other hosts of the kind | Ordinary priority |
|---|---|---|---|
| Three sites: AIR p99, ms | 22.7, 27.4, 36.1 | 46 to 92 | 9.7, 10.1, 10.4 |
| A site dead: AIR p99, ms | 10.2, 8.4, 10.3 | 21 to 26 | 9.0, 9.9, 6.9 |
| AIR p50, ms | 2.7, 2.7, 2.8 | | 3.6, 3.9, 3.2 |
| ULR p99, ms | 78.8, 74.8, 76.3 | 100 to 118 | 75.3, 76.8, 72.7 |
| Registration resumes, s | 0.53, 0.54, 0.55 | | 0.49, 0.52, 0.50 |

Lesson: the priority had been judged by the proxy's own lateness. Judge a change to the lab by the waits of what it measures.

With the priority, 4 of 15 runs had reported that registration resumed after 8 to 10 s. That figure runs to the last 50 ms, within
10 s of the kill, in which 2% of ULRs took over 200 ms. The priority's stalls are the likely cause. Three runs cannot show that.

### What still misses the goals there

With a site dead, the busiest agent thread is 70 to 83% busy, so it stretches its turns, and the generator adds over 1 ms each way
at p99. Stretching from 70% or 85% was switched every 5 s under the storm, with 4 million subscribers. Each figure is one run's
median of the seconds' AIR p99s.

| Agent threads, generator threads | From 70%, ms | Agents' cores | From 85%, ms | Agents' cores |
|---|---|---|---|---|
| **3, 10** (the first run was on a contended host) | 10.9, 6.9, 8.2 | 4.1 to 4.3 | 14, 5.9, 7.2 | 4.5 to 4.9 |
| 4, 10 | 6.9, 6.1, 7.5 | 5.3 to 5.4 | 5.2, 6.4, 6.6 | 5.7 to 6.1 |
| 4, 7 | 5.1, 6.6, 6.0 | 5.2 to 5.3 | 4.5, 6.0, 5.7 | 5.6 to 5.9 |

These were tried with 8 million, for 4 s at a time, where the defaults gave 7.7 to 13:

| Tried | AIR p99, ms |
|---|---|
| A core of its own for each busy thread | 8.0, 8.7, 8.8. With three sites and 4 agent threads it starved the generator. |
| No stretching | 8.3, 6.4, with an agent thread 95% busy |
| The same, pinned; or at a pace of 200 µs | 13, 10; 16 |
| `SCHED_BATCH` for all other threads | 8.2 |
| Generational Shenandoah with huge pages | 9.2, 9.9 |
| 5 shards and 4 agent threads, on a contended host | 11 |

Nothing held 5 ms from run to run, and no variant's ULR p99 was below 71 ms. A fourth agent thread or later stretching each buy about a
millisecond, for a quarter or a tenth more of the agents' CPU. The defaults stay.

## The fast host was luck

The machine that had met the goals for waits later took 36 µs a request in the storm instead of 26, and 75 s to load instead of 52. AIR p99 was
11 ms, and at ten times the peak 35% of attaches were on time. We suspected the changes since. But on the slower hosts, the builds before and
after them took the same CPU, 34 to 35 µs. So the published figures are the slower ones.

On the fast host, release 0.2.0 had an AIR p99 of 3.6 ms and a ULR p99 of 67.6 in the storm, and finished 99.04% of attaches on time at ten times the peak, with no
failure. It took 18 µs for an AIR and 61 for a ULR. No later release has had that host.

Hosts differ from day to day too. Against the baseline, release 0.3.0 had an AIR p99 of 7.5 to 9.2 ms with a site dead, and 35 to 62% on time at ten times the peak. Release 0.4.0 had
11.5 to 18.3 and 4 to 32%. The baseline's own p99 rose from 8.3–9.3 to 9.7–12.2 between those runs, and the two releases took the same CPU. We did not run them side by side.

## Release 0.5.0

The ten-minute storm's AIR p99 was 15.4 ms, where 0.4.0 had 9.0, and 98.99% of attaches were on time. Site b alone had 18.2 ms, and c 11.5. Two short runs on the same lab, minutes later, gave 10.9 and 5.8 ms with a site dead,
and three on another host 7.8 to 10.2, where 0.4.0 had had 11.5 to 18.3. So we suspect the host, but the two releases did not run this storm side by side. Releases 0.3.0 and 0.4.0 did run side by side at ten times the peak.
Every range overlapped, on a host too busy to show much.
