# The slowest attaches

## Problem

With a site dead, 0.7.0 kept 87 to 96% of attaches on time at six times the peak, where the commit before its fixes kept 95 to 98.5%. Traces named five causes: young collections,
the compiler beside a busy shard, cold code, flushes behind a deletion, and the first touch of memory.

**The runs under load below rank little.** They had 2 cores a site, 2 million subscribers and three times the peak, with site a dead and suspended after 30 s. The machine's load average was 35 to 55,
so a request cost 13.5 to 14.6 µs, and that rate was the nodes' capacity. Steal was 0.2 to 1.6%, and the generator wrote 1 to 3 ms late at p99. Each row adds one change to the row above, and the runs are in their order.

| Build | On time, % | Median pause, ms | Promoted in each, MB | Scratch attaches in 5 s |
|---|---|---|---|---|
| Before | 51 | 15.1 | 6.2 | 800 |
| `EarlierRequests` without boxes | 84, 66 | 5.0, 8.1 | 3.0, 3.3 | 1,900 to 4,500 |
| The [ahead-of-time cache](starting.md) | 61 | 7.3 | 7.1 | 10,000 to 13,500, and 0 at one node |
| A warm-up through the suspension | 45 | 12.7 | 9.9 | 8,500 to 10,000 |

The last two rows show no gain, and may show a loss. Each of those runs was overloaded for seconds, which by itself promotes more. They began better: 81 and 82% in the first 2 s, against 7 to 26%.

## What it came to

On an idle machine with 40 million subscribers, [alternately with 0.7.0](../docs/performance.md#highest-rate), the goal was missed. That compares whole versions, so it includes the new admission and every fix.

| % on time | 0.7.0 | Now |
|---|---|---|
| Six times the peak | 92.4, 90.7, 92.5 | 83.8, 95.0, 93.2 |
| Its worst 2 s | 81, 57, 55 | 71, 86, 74 |
| Eight times | 80.8, 84.9, 90.9 | 80.5, 50.9, 66.2 |

ULR p99 at six times fell from 141 to 171 ms to 107 to 126. The late attaches are now spread over the run, and at eight times AIRs wait for up to 2 s while ULRs do not. That looks like waiting for admission, but we did not trace it.

We also suspected the cache's profiles, which come from scratch traffic. Nodes with 2 million subscribers were started straight into eight times the peak, with a site dead, and with or without `-XX:-AOTReplayTraining`.
Both ways were overloaded, and steal of 7 to 26% spoiled three runs of six. In the others, 27 and 8% were on time with the profiles, and 717,000 and 584,000 AIRs failed in 14 s.
Without them it was 28%, and 223,000 failed. The profiles doubled the scratch attaches, and gave a better first 6 s. Whether they cost capacity afterwards is still open.

## The boxed map

Each partition kept its last 512 forgotten ULRs in a `LinkedHashMap<Long, Long>`, and every ULR replaced one. A primitive map and a ring of keys keep the same order, so snapshots have the same bytes.

`GarbageBudgetTest` now plays 40,000 attaches against the warm-up's cluster between two collections.

| | Allocated for an attach, bytes | Surviving, MB |
|---|---|---|
| Boxed | 7,490 to 7,580 | 2.8 to 2.9 |
| Primitive | 7,240 to 7,330 | 1.6 to 1.9 |
| Budget | 8,500 | 2.3 |

We first meant to test allocation alone. It would have missed this bug, which allocates 3% more.

The test later failed once on crowded cores, with 2.33 MB. In two runs each, that code had 1.5 and 1.9 MB, and `55d29626` had 1.8 and 2.2. For a while the test judged the median of three runs, which was looser.

Heap dumps on both sides of the measurement then showed what survives. It was nearly all a few large arrays. Each open log segment had its own zeros, 0.8 MB together.
What varied was the copies for a checkpoint that happened to be under way, and buffers that had grown to the longest turn's size.

All files now share one buffer of zeros. The test judges a single run again, by the same 2.3 MB. It also counts objects, since a pause pays for each.

| | Surviving, MB | Surviving objects |
|---|---|---|
| Boxed, planted again, one run | 2.9 | 41,600 |
| Primitive, five runs | 0.8 to 1.9 | 2,300 to 6,000 |
| Budget | 2.3 | 15,000 |

## The suspension

`-Xlog:deoptimization=debug` has some 30 deoptimisations in the second of the suspension, in `Message.decode`, `Inbox`, `Silence` and `Suspension`. On time fell to 9, 31 and 23% in those 2 s.
The warm-up's cluster kept the real 60 s of patience, so it never suspended a site. And it kept only 64 entries for one, so none ever left the heap.
It now keeps 640, suspends after 0.5 s, and loses its site twice. The training run of `hss prepare` plays all of that, so its profiles have these branches even when a start's 5 s do not reach them.
In those classes, a node then had 4 deoptimisations at the suspension, against 23 to 25 before, with the cache or without.

The same log shows branches that the warm-up still lacks: an MME that disconnects, and a node that stops.

## Deleting a segment

On ext4 with `discard`, one thread appended 4 KiB and flushed each millisecond, with zeros written ahead as in the log. Another removed a file of 64 MiB, eight times in each way, in turn.

| Removal | Longest flush beside it, ms | It took, ms |
|---|---|---|
| None | 1 to 8, median 3 | |
| Unlink, and sync the folder | 7 to 13, median 10 | 13 to 17 |
| **The same, with the file held open, and then truncated by 4 MiB a flush** | 1 to 4, median 3 | 24 to 37 |

Snapshots that are replaced go the same way. The name goes first, and durably, so no crash shows a short file. A file that was set aside has a second name, and is left whole. The gain in attaches was not measured apart.

Reusing segments would free nothing at all. We did not build it: old frames would follow the log's end, where 0.7.0 expects zeros.

## Not kept, or not built

| Option | Why not |
|---|---|
| Eight spare pages in `EntryLog` in place of one, so that fewer die in the old generation | In a small lab, 30 to 430 KB were promoted in a pause without them, and 20 to 570 KB with them. A profile at full size later [pointed at these pages after all](heap.md). |
| A lower priority for the compiler once the code is warm | An earlier trial had 99.6% on time with it, and collapsed when it was lowered from the start. It would have to be raised again under a backlog, which Linux refuses to a process without privilege. A deoptimisation in an overload would then be a cold start with a starved compiler. |
| Touching the absent site's 550 MB beforehand | It would lengthen every start, and we had no quiet machine on which to show a gain. |

## At full size

These runs had 40 million subscribers, 4 cores a site and a site dead, on a 32-core virtual machine that ran nothing else. We sampled each thread's run and wait times, and the JVM's pauses and deoptimisations, beside each second's late attaches.

**The host decides more than any change.** One run at a steady seven times the peak went from under 20% on time to over 99% within 70 s, with 0.5% stolen. We suspect neighbours on the same physical cores, which steal does not count.

**The median is now the limit.** At six times the peak the median ULR takes 75 ms, at eight 80 to 93, and at ten 100 or more. Of a node's four cores, the shards take 3.5, the log's threads 0.25 and the snapshots' 0.14.

### The compiler

Commit 210129e4 ran for 14 s at each rate, with the suspension in the first. Steal was under 1%.

| Inlining | On time at 6, 8 and 10 times, % | Failed at 10 times | The compiler at 6 and 10 times, % of a core |
|---|---|---|---|
| The JVM's own | 94.8, 53, 25 | 0 | 5, 4 |
| | 81, 46, 2 | 1,183,098 | 5, 30 |
| `FreqInlineSize=100`, `InlineSmallCode=800` | 97.5, 65, 32 | 0 | 2, 1 |
| The same, with a heap of 560 MiB | 87, 58, 3 | 7,543 | 2, 1 |
| `InlineSmallCode=1000` alone, with that heap | 92, 71, 19 | 0 | 3, 2 |

In the second run the first refusals threw compiled code away, and the compiler then took a core. With [smaller pieces](slow-nodes.md) that never happened, and the suspension no longer shows in the compiler's time.
That leaves little for a lower priority to gain, so we did not build one.

Commit cc163ef4, with [the new order of a turn](order-of-a-turn.md) and [the smaller heap](heap.md), had 85% on time at eight times in its one quiet run of that rate.
It failed no request at that rate in four runs, with either heap and up to 5% stolen. Later commits, which add [care's state](care-state.md) among other things, failed 166,000 to 471,000 in all three of theirs, with 1, 12 and 16% stolen.
Those did not alternate, so a loss of capacity is possible and not shown. With 4 million subscribers, the last of them had 89% on time in its one quiet run, which speaks against a large loss.

### Other trials

All but the last were single runs of two labs side by side, on 16 cores each. That was a mistake: the generators wrote 4 ms late or more, where one alone writes 0.8 ms late. They rank only large effects.

| Trial | On time, % | Without it |
|---|---|---|
| 0.7.0, at six and eight times | 60, 18 | 65, 21 on commit 3eedca4c |
| `-XX:-AOTReplayTraining` | 61, 9 | The same |
| Shards pinned to cores | 64, 8 | The same |
| Compiler and snapshot threads at nice 10 once warm | 70, 14 | The same |
| Both of the last two | 59, 30 | The same |
| `PerMethodTrapLimit=0`, at five times with 6 million subscribers | 69 | 93 with smaller pieces instead |
| A cold start straight into eight times, with 23% stolen | 5, and a million requests failed in 21 s | Not run. The compiler was done after 4 s. |

Data on tmpfs took the median ULR from 99 to 85 ms in one such pair, with 2% stolen, so the flush may be worth more work. Reused log segments and a shelf that is touched beforehand remain unbuilt.

### No debt of the features

Commit 55d29626 ran alternately with 7856bddf, the last before Cx and care's state, and with 0.7.0. Each had its own lab of 40 million, and 10 s at each rate. The rows are in order.

| Build | On time at 6, 8 and 10 times, % | Stolen, % | Failed at 10 times |
|---|---|---|---|
| Before | 97.4, 82, 9 | 0.3, 0.2, 0.2 | 0 |
| After | 78, 64, 10 | 3, 0.3, 21 | 210,236 |
| 0.7.0 | 85, 48, 0 | 2, 12, 24 | 5,413,999 |
| Before | 99.7, 0.4, 0 | 0, 5, 3 | 1,214,975 |
| After | 100.00, 85, 52 | 0, 0.1, 0 | 0 |

None failed a request at eight times, so we put the earlier failures down to the host. These runs could not show a loss of 3%, and both builds have tariffs.

### Switching within a run

Whole runs rank little, so we changed settings in running nodes (`experiments/switches`). Each second had each trial on or off at random, and a robust regression gave its effect.
The figures are the change in a ULR's median wait beyond the round trip, and in an attach's at p99, in %. All runs had 96 partitions.

| Trial | Seven times, 12 million, 0.1% stolen | Eight times, 40 million, 0.1% | The storm, 40 million, 31% |
|---|---|---|---|
| The waits themselves, ms | 14, 39 | 20, 65 | 20, 63 |
| Standard error | 2, 5 | 4, 14 | 12, 12 |
| Shards pinned to cores | 0, +15 | | −13, −21 |
| A scheduler's slice of 0.1 ms for the log's threads | −4, −9 | +3, −1 | −21, −28 |
| One of 0.5 ms for the shards | | | −10, −9 |
| The snapshots' threads as batch work at nice 5 | +1, −6 | −6, −20 | +33, +33 |
| Turns 1.5, 2.5 and 1 ms apart, in place of 0.5 | +7, −3 | +18, −18 | +3, 0 |
| Writes to other sites 0.3 and 2 ms apart, in place of 1 | −4, +4 | +3, −11 | |
| Flushes 1, 3.5 and 2 ms apart, in place of 1 or 2 | +4, +4 | +2, −2 | −16, −12 |
| A snapshot synced every 4 MiB, in place of 0.5 | −1, −4 | | |
| [Checkpoints at their old pace](checkpoint-pace.md) | | +21, +37 | |

We had expected the pacers to hold milliseconds. They hold half of one at most: what a shorter gap saves, its CPU time takes back. Only the checkpoints' pace was changed.
The log's short slice may be worth a few percent, but needs a raw system call and a recent kernel. A first such run was overloaded throughout, and showed nothing.
[Reused segments](storage.md#sync-time) gain little, and sending an entry before its flush was not tried.

**One thread is the tail.** At eight times, a site's four threads had turns of 11.5, 6.2, 7.4 and 7.5 ms, weighted by time. In another run they had 2.8, 8.6, 3.7 and 5.3.
Connections are dealt out in turn, whatever their traffic. Every thread takes 80 to 89% of a core, so the busiest gets hardly more than the others. The longer naps above were meant to leave it more, and cost the median as much as they may have given the tail.

### Eight times

With [96 partitions](partition-count.md), the slower checkpoints and a cheaper request, commit 58b11004 [held eight times for ten minutes](earlier-releases.md#before-the-last-changes-of-080). Its host was quiet, and 0.7.0 had 86% on time there.
Ten times needs a fifth less time for a request. Of a node's four cores, the shards now take 3.56, the log's threads 0.30 and the snapshots' 0.07. A fifth of the shards' time is spent on sockets.

A site's return then took 16.8 s, where an earlier run had 10.8. Its log still held the end of the lab's import. A whole lab's first start after an import took 17 s both before and after these changes, which speaks against them as the cause.
The builds did not alternate. One import of 4 million rows into an empty lab ran at 150,000 a second, and the command itself used 1.2 cores.

Commit 44340756 did not repeat the ten minutes. It had 99.4 to 99.9% in three runs of 12 s on one host, and 92.7% for ten minutes on another, where 385,434 requests failed. Stolen time was 0.1%, so that figure does not show whether a host is fast enough. The two commits have yet to run alternately.
