# The unit of the log, and a ULR's cost in the shard

## Problem

At ten times the peak on 4 cores a site, a thread has 64 partitions, and applies two entries to each in a turn of 2 ms. A lab with 4 partitions a thread was 10% cheaper, and we read that as the gain of
one log for each shard and owner. Self-healing and the upgrade depend on the unit, so it had to be settled first.

**The partition stays the unit.** The shard's logic became only a few percent cheaper, where we had aimed at half. This page is mostly a list of what does not help.

In a profile of 3eedca4c near capacity, the log and the state took about 38% of a shard's thread: applying 17.4, submissions and look-ups 9, trunks 4, timers 3.6, Raft's messages 3, and checkpoints 0.8.
The log's thread added 0.46 µs a request, and the snapshots' 0.24, to the shard's 8.1.

## Measuring

The same build cost 3.3 to 11.6 µs for a ULR or SRR, from one second to the next. `experiments/shard-cost/Misses.java` shows the likely reason. Within 4 MiB, a load that waits for the one before took 89 and 145 ns in two
runs in a row, and 180 ns within 256 MiB. Independent loads took 2.5 and 11 ns. So separate runs rank nothing, and we built two instruments.

| Instrument | What it does | Resolves |
|---|---|---|
| **The rig**, `experiments/shard-cost/run` | Two shards beside a dead site, in virtual time, with a million subscribers and no socket or disk. Several builds take turns on one thread. | About 3% of the logic on a quiet host, and 10% on a busy one |
| **The switches**, in the patches of `experiments/log-unit`, with `fit.py` | Real nodes of one shard and 64 partitions, at 71,000 requests a second each, with turns held to 3.4 ms. Every 40 ms each trial is switched on or off at random. | 0.5% of the thread. A switch that did nothing read +0.2, −0.1 and −0.1. Turning off the fetching of subscribers' rows read +7. |

The switches should have come first. The rig misled us three times: its first runs gave 7% for raw memory access, and 14% and 21% for two trials that gain nothing in a node.

## A log for each shard and owner

`shared-log.patch` gives a shard six Raft groups, one for each line of owners, under its 64 states. It carries the rig's whole load, but cannot restart or send a state.

| The logic of a ULR or SRR, against 3eedca4c | Runs |
|---|---|
| Six logs, 64 states | 0.77, 0.88, 0.86 |
| Six partitions: the earlier stand-in | 0.46 |

So the stand-in's gain came mostly from having fewer **states**: each has its own tables of MMEs, notices and pages. A shared log keeps those. It would save 4 to 8% of a thread, and cost this:

| | A log for each shard and owner | A log for each partition |
|---|---|---|
| A lost node | Its logs go whole to single siblings, or are split at all three sites, which cannot be done beside a dead one | Its partitions spread over the siblings |
| A move | A hand-over between two logs, at all sites. Rows and notices hold log indexes, which would need translating. | A recovery inside one site |
| Sites of unequal shape | A log for each triple of shards that share a partition: nearly one a partition again | Nothing |
| The upgrade from 0.7.0 | Both kinds of log in one release, and a merge of 256 running logs | Nothing |

## What landed

None changes a format or a message.

| Change | Gain by itself |
|---|---|
| A busy shard runs each partition's timers at every third tick (`Rota`) | 0.4 ± 0.5 and 1.4 ± 0.4% of the thread. A trial with every fourth gave 2.1 ± 0.5. |
| Reads wait in one flat ring; the last page, suspension and mark are at hand; two bytes for an MME's id | 4.5 and 2.9% of the logic in the rig |
| A batch's misses in the tables of pages overlap | 0.7 ± 0.5% of the thread, with 4 million subscribers. Those tables grow with the subscribers. |
| A partition's table of MMEs is fetched whole before its entries | 0.9 ± 0.5 and 0.8 ± 0.4% of the thread |
| Tables are read through Agrona, and not a `MemorySegment` | 7.5, 0.2 and 2.2% of the logic in the rig |
| The state's size is measured five times a second, and not at each tick | It was 7.8% of an idle shard's profile |
| Three spare pages of entries in place of one | New pages were 1.2% of the shard's garbage, and lived long enough to be copied. Not timed. |

A fading link, a change in any replica's state, a stalled disk or a stop brings back every tick, and the witness is renewed at every tick regardless. The simulator's load is too light to reach the rota,
so we ran 200 seeds with its threshold at 0, and all passed.

The shard's garbage fell from about 520 to 465 bytes a request in the rig, other work included. The rest is spread: a ULR's record 9%, a call's 15%, commands 13%, envelopes 9%.
Reusing envelopes would have made them mutable, and was not done.

## What lost

Figures with ± are the switches' change in a thread's CPU time.

| Trial | Result | Patch, and its commit |
|---|---|---|
| Fetch every small object of each partition together, by a list that reflection makes | 12 to 22% slower in the rig: 580 loads a partition | `rig-trials.patch`, 3eedca4c, without its list of fields |
| The same for only the objects that a stage reads: messages, entries, timers | −0.1, −0.1 and +0.4 ± 0.5%. For messages, the fetch took 3.2% and saved as much. | `fetch-ahead.patch`, 210129e4 |
| Fetch what was last touched a round trip ago: notices' rows, waiting ULRs, the entries themselves | −0.2, −0.3 and −0.2 ± 0.5%. The first had landed on the rig's word, and was taken out. | The same |
| Hold a partition's ULRs and SRRs for up to 4 ms, so that fewer turns touch it | With free turns, a ULR's 8.6 ms beyond the round trip grew by 26 ± 2% | `cohorts.patch`, 38e5c13f |
| Columns in aligned words, against stalls of store forwarding | +0.6 ± 0.5% | `batches.patch`, c6613535 |
| Batches of 128 calls in place of 32; of 64 partitions in place of 16 | −0.3 and +0.6 ± 0.5% | The same |
| 5 ms between flushes; 3 ms between a trunk's writes | −1.1 and −1.3 ± 0.5%, for waits that a ULR has twice each | The same |
| Fetch an MME's id with the call's row | +0.4 ± 0.4% | `catalogues.patch`, 3300729b |
| Hand a checkpoint's chunks over six at a time | −0.4 ± 0.4% | The same |

We had been sure of fetching ahead, since an overlapped miss costs a twentieth of a dependent one. Our guess now is that the processor already overlaps most of them, and that a profile charges one line for a wait that several share.

## The roofline

By estimate, a ULR and its CLR need at each site seven lines from memory, at 11 ns if they overlap; 45 ns to copy and encrypt the entry; and some 1,500 instructions. That is 0.5 µs for both sites, or 0.4 for the rig's mix of ULRs and SRRs.
The rig measures 2.9 to 3.0 µs on a quiet host: **seven times the roofline.** No method has more than 3% of that. To come near it, a partition's hundred small objects would have to become a few flat records.

Two large levers are left, and both cost the operator something.

| Lever | Gain | Price |
|---|---|---|
| 32 or 16 partitions a thread, in place of 64 | The whole logic, AIRs included, costs 0.81 and 0.83, or 0.71 and 0.75: 0.5 or 0.8 µs a request | The count is fixed for a cluster's life, and bounds its shards |
| A log as long as the state, in place of a third | Two thirds of the checkpoints, which take 1.4 ± 0.5% of the shard's thread and 3% beside it | A start replays three times as much |

## A thread with little to do

The [naps between short turns](order-of-a-turn.md#the-pace) are the remedy. We compared 3eedca4c with 3300729b, which has them and much else, at the default shape's load for a thread in the storm:
18,000 requests a second and 32 partitions. Four shards shared six cores with the load, so the old ones could not fill theirs, and the default shape itself was not run.

| | Before | After |
|---|---|---|
| µs a request, alternately | 35.9, 39.8 | 30.6, 32.9 |
| AIR p50, ms | 1.1, 1.0 | 2.1, 1.4 |
| AIR p99, ms | 5.6, 4.4 | 13.6, 3.5 |
| The four shards of an idle node with 256 partitions, % of one core together, one run | 31 | 29 |

Before the change to the measuring of the state, an idle shard spent 35% of its time on timers, 29% on the trunks and their heartbeats, and 20% on sleeping and waking. One heartbeat for all partitions of a link
would leave the trunks' own system calls, and save about 5%.
