# Where the late attaches lose their time

## Problem

At [16 times the peak](time-table.md#ten-minutes-at-16-times-with-stand-ins-904c9656), 2.4% of attaches were late while 13% of the cores were idle. We suspected the slices and batches, which an attach meets about eight times.

**That guess was mostly wrong.** The late attaches come in spells, and the largest cause that was ours was the end of each checkpoint. The host's own speed matters more than all of them.

## Method

[Probes](../experiments/late-attaches/README.md) added up every turn, sync and wait in windows of 50 ms, in the nodes, the generator and the WAN.
The runs had 40 million subscribers, a site dead and 4 cores at each other site, on 16 vCPUs of the Intel machine. Builds and tests filled its other 16, and used the same disk.

On that day and in that company the nodes were full at about 13 times the peak, for 6.1 µs a request. So we ran at 11 times, where the threads are as busy as they had been at 16, and the typical attach takes as long.

Settings changed within a run every 0.65 or 1 s, in shuffled order. A gain is the median difference from the neighbouring periods, and resolves about 0.5 to 1 ms. The generator wrote 3 to 6 ms late at p99.

## The causes

A late window counts for the first of these that happened in it, or in the 0.1 s before. A spell keeps the cause with which it began. The columns are two runs, so they show kinds and no gain.

| % of all attaches that were late after | 80 s, before the changes | 100 s, with files freed gently half of the time |
|---|---|---|
| A collection of over 3 ms | 0.01 | 0.46, with a full one at each node |
| A shard that lost its core for 6 ms | 0.14 | 0.04 |
| A sync of over 6 ms | 0.87 | 0.37 |
| A turn of over 9 ms | 0.04 | 0.29 |
| Such a turn of the generator, or a late WAN | 0.03 | 0.05 |
| None of those | 0.26 | 0.14 |

| Cause | How we knew |
|---|---|
| **Freeing the old snapshot** | Averaged over 110 ends of checkpoints, the spool's two syncs took 2.0 ms in place of 0.9, and attaches 5 ms longer. The block trace had discards of 1.6 ms, and a flush is up to six requests that can each wait behind one. |
| **A full collection** of 0.1 s at each node, about two minutes in | The safepoint's name: the metaspace had reached its threshold. |
| The compiler, in the first minute | The scheduler's trace: it kept a shard off its core for 2 to 6 ms, 14 times a second on the 8 cores. Over ten minutes it has 0.1% of the cores. |
| Other programs' writes | Syncs of up to 345 ms, at both sites at once. The lab's sites share one disk. |
| The host | In two runs that we looked into, the nodes' pace fell by 40% within 0.1 s, for some seconds. Both nodes, the WAN and the disk slowed at once, with nothing stolen and no collection. A [fixed loop on an idle vCPU](time-table.md#ten-minutes-at-16-times-on-a-host-whose-speed-swung-3cedfa94b) later slowed with them, so it is not our code. |

## What was kept

| Change | Gain by itself |
|---|---|
| **In a surge, files are freed by 1 MiB, with rests, on a thread of their own** | The worst of the next 0.4 s is 2.2 ms above its surroundings, in place of 6.1. That is the median of 85 and 139 files in one run. |
| **A third slice only above 96% busy** | An attach is 0.8, 0.8 and 1.6 ms quicker in three runs. The threads are 2 to 3 points busier, and a full one is as before. |
| **A metaspace of 256 MB before any collection** | The run of ten minutes had no such collection. Each node made another of 0.14 s just after the measured time, whose cause we did not log. |

Each hitch had raised the slices, and they fell again only 8 points lower. So a thread at 90% kept five or six.

| Freeing, on the snapshots' thread | It took, ms | An attach's extra wait in the next four windows, ms |
|---|---|---|
| By 4 MiB, [as before](tail.md#deleting-a-segment) | 61 | 2.1, 5.4, 1.9, 0.3 |
| By 4 MiB, resting four times as long | 318 | 0.4, 1.0, 0.6, 0.7, and more behind |
| **By 1 MiB, resting twice as long** | 366 | 0.1, 0.0, −0.6, −0.2 |
| By 1 MiB, resting five times as long | 778 | 0.2, 0.0, 0.2, 0.0 |

By arithmetic those rests would take a fifth of the snapshots' thread at 16 times, and [the checkpoints' pace](checkpoint-pace.md) has 8% to spare. Hence the further thread.
An import, a rebuild and a full disk need the room or the thread at once, so outside a surge nothing has changed.

## What lost

| Trial | An attach's mean wait, ms | Remark |
|---|---|---|
| Batches every 2 ms in place of 4 | +1.1, +1.2 | Each partition sends twice the messages. We had expected −2. |
| Every 3 ms, and every 6 | −0.2, +1.8 | |
| Four writes to other sites in a round, in place of two | +0.2, −1.0, −0.1 | |
| Entries applied between the steps too | +1.3 | |
| Never more than two slices | −1.1 | A full thread needs the others. |
| Stand-ins after 2 or 3 ms, or never | From −1.3 to +2.0 | The slowest attaches were 1 to 3 ms slower. Stand-ins do two fifths of the shards' work even with equal threads. |
| The spool's flushes 1.5, 2 and 3 ms apart | +0.7, +1.0, +2.6 | It makes 870 a second, so the four shards seldom share one. Half as many saved no time in the shards. |
| The compiler at nice 10 | +0.8 | |
| A time slice of 0.3 ms for the shards | −0.8, −0.6, −0.1, and −0.1 in the storm | It never lost, and never left the noise. The patch is kept. |

## What is left

An attach still takes about 20 ms beyond its round trip on a thread that runs 85% of the time. Its AIR has 4, and the ULR's way to its shard and back as much.
The ULR then waits twice for a batch, 2 ms each by arithmetic, and twice for a flush, 2.1 ms each.
An owner that sent its entries before its own flush would save 4 ms, and meet a slow sync once and not twice. But a follower could then no longer commit by itself, so that needs a new message and new rules.

The CPU time of a request did not fall. Its profile is [as flat as it was](one-path.md).

### The window in an overload

We switched the largest window every 0.6 s in one overload at 2.9 times the capacity, on one core a site, with 14 cores for the generator.

| Calls | Completed ULRs against 2,500, median and quartiles |
|---|---|
| 3,333 | +9% (0 to 19) |
| 5,000 | +25% (7 to 30) |

That agrees in kind with [the earlier trial](overload-on-the-flat-path.md#the-window), and still needs a window that counts bytes. The capacity would rise too, so the share of 88% might not.
It was not changed. The host's speed varied by a quarter within the run, so its own share of 104% means nothing.

## One attach through every queue: abfc3561b

[Probes](../experiments/late-attaches/README.md#the-stages-of-single-attaches) followed 15,000 or more attaches at each rate, in one run at full size on an AMD EPYC (Zen 4). The host stole 0.1%, and 97% were on time at both rates.
The cells are ms beyond the way between the sites. The wait in our socket before the AIR's read is not in them.

| | 10 times: typical | The slowest 1% | One at the 99th percentile | 14 times: typical | The slowest 1% |
|---|---|---|---|---|---|
| The AIR, to its shard | 0.7 | 2.3 | 2.2 | 1.0 | 10.7 |
| Back to the agent | 0.5 | 2.0 | 1.8 | 0.8 | 2.5 |
| The AIA's write | 0.4 | 2.5 | 0.5 | 0.9 | 1.7 |
| The MME, and the ULR's read | 1.3 | 4.0 | 1.2 | 2.0 | 5.0 |
| The ULR, to its shard | 0.6 | 2.2 | 0.7 | 1.0 | 2.8 |
| To the owner | 0.9 | 2.3 | 0 | 1.2 | 3.1 |
| The owner's batch | 1.5 | 2.9 | 2.9 | 1.6 | 1.8 |
| Its flush | 2.4 | 4.6 | 3.5 | 2.6 | 3.6 |
| To the follower | 1.8 | 4.7 | 6.8 | 2.4 | 4.5 |
| The follower's batch | 1.6 | 2.5 | 1.2 | 1.6 | 2.3 |
| Its flush | 2.4 | 4.7 | 7.9 | 2.6 | 3.4 |
| Until it is applied | 1.3 | 3.9 | 7.3 | 2.0 | 2.6 |
| Back to the agent | 0.7 | 2.2 | 0.8 | 1.0 | 1.8 |
| The ULA's write | 0.4 | 2.2 | 1.9 | 0.9 | 2.0 |
| All, of the 40 that it has | 16.5 | 42.9 | 38.7 | 21.6 | 47.7 |

**No one queue makes an attach late.** The two batches and flushes are half of the typical wait, but in the slowest attaches every step takes two to six times as long, as turns lengthen. At 14 times some AIRs also wait for the window.
In another run at 10 times, the host stole 11% and was slower besides. The typical attach then waited 58 ms, again in all steps alike.

The first run after an import had 99.5% on time at 8 times, so the 49% of an earlier day did not recur. After any start, the compiler has work for about half a minute.
