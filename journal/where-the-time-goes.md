# Where a request's time goes

## Problem

A request cost about 8.4 µs, ten times the peak on time needs about 5.5, and a prototype's floor is 2.5. [Two](cost-of-a-call.md) [passes](log-unit.md) had made many small trims. This one looked for whole stages to remove.

**It found none, and the aim was missed again.** A shard's thread needs 7% less time, mostly because applying entries became a quarter cheaper. Six bolder trials gained 2% at most.

## Method

[The rig](../experiments/two-builds/README.md) runs the old build at one site and the new at the other, under one load, beside a dead site. The two nodes trade cores four times a second, and every turn is held to 6 ms.
Each has one shard, 24 partitions and 5 million subscribers, and takes 71,000 requests a second from 25 MMEs. A turn thus has 430 requests, as one of 3.6 ms has at ten times the peak.

The machine was an AMD EPYC virtual one, with a load average of 30 to 50 on its other cores. One build cost 7.8 to 9.7 µs within minutes, while the ratio of two stayed within 2%. Both nodes were also profiled at once, which resolves a stage to about 40 ns.
**Each figure for a stage or a trial is from one to three runs.** Nothing here was compared at 40 million subscribers.

## The account

These are ns of the shard's thread for each request. The log's thread added 1,000 and the snapshots' 600. The floors are our estimates for a quiet core.

| Stage | Before | After the first two commits | Floor | What keeps it above that |
|---|---|---|---|---|
| The kernel: sockets, trunks, wake-ups | 1,780 | 1,740 | 900 | About 12 µs for each connection in each turn. On loopback that includes the receiver's work. |
| Netty, TLS, the rings, and copies for the sockets | 870 | 960 | 200 | Code and objects that are used once a turn |
| Reading, admitting and calling | 1,130 | 1,020 | 300 | Instructions. It slows with a busy neighbour as the vectors do. |
| Decoding and serving calls | 1,140 | 1,080 | 300 | The rows take a fifth. The rest is first touches of small objects. |
| Vectors | 490 | 510 | 300 | Five blocks of SHA-256 |
| Applying entries, at both sites | 1,730 | 1,230 | 250 | As for calls, and the notices |
| Raft's messages, flushes and timers | 510 | 500 | 50 | |
| Answers and CLRs | 770 | 700 | 200 | A call's record has six cache lines |
| **In all** | **8,420** | **7,740** | **2,500** | |

Samples fell on 5,800 instructions of compiled code. The top ten had 6% of them, the top hundred 28%, and the top thousand 67%. So there are about a thousand places that wait, each for little.

With turns of 40 ms the same build cost 6.5 µs, of which 0.5 went on setting requests aside. So even endless batches would leave 6 µs on this host, and the rest is about 1 ms for each turn.

The host matters as much as all of this. A loop that only makes vectors, and misses no cache, took 553 ns in one minute and 755 in the next. A dependent load took 160 ns within 2 MiB, and 310 within 1 GiB.

## What landed

| Change | Gain by itself, ns a request |
|---|---|
| **The rows of about 24 entries are fetched at a time**, and not those of 16 partitions | 220 |
| The same for the calls of 32 replies, and not of a whole batch | 110 |
| Notices: a bucket knows which IMSIs it may hold, and buckets and rows are fetched ahead. Each step of a look-up has a loop of its own. A table remembers its last row and key. Plans lie in an array. | 180 to 260 together |
| The ULRs that wait for their entries are fetched together; the realm's name is no longer parsed for each ULR; smaller trims | Not timed apart; about 100 by the profiles |
| One comparison passes over the names that a peer repeats (`AvpRun`) | 100 |
| Only connections with something to write are visited | 55, with 100 MMEs on the thread |
| A long run of entries is applied in rounds, each with its rows fetched | 75 with turns of 40 ms. Short turns have no such runs. |
| `Partition.serve` asks no request for its operation | 25, which is within the noise |

Those figures add up to more than the whole. All the changes together, against the same commit without them:

| Run | New build at | Old, µs | New, µs |
|---|---|---|---|
| 1 | c | 9.67 | 8.78 |
| 2 | b | 9.42 | 8.93 |
| 3 | c | 7.75 | 7.15 |
| 4 | b | 7.76 | 7.27 |
| 5 | c | 8.16 | 7.48 |
| 6 | b | 7.82 | 7.34 |

The three pairs give 0.92, 0.93 and 0.93. Under 1% of the time was stolen. The generator's lateness was not recorded.

The checked benchmark also ran alternately with free turns, without the last two changes. It had one core a site, 64 partitions and 500,000 subscribers. Up to 7% was stolen, so it ranks little.

| % on time, at this multiple of the peak for four cores | Old | New |
|---|---|---|
| 8 | 83, 93, 99 | 81, 94, 96 |
| 9.6 | 17, 36, 94 | 74, 90, 96 |
| 11.2 | Not reached, 11, 53 | 6, 35, 57 |

No run had a wrong answer, and none failed a request at those rates. At 13.2 times one new run failed 1,472. At 15.6 times the third pair failed 72,682 and 66,970.

### What is fetched does not stay

We had taken a fetched line to be safe until a megabyte had passed through the cache. But rows that were fetched for 200 entries were missed again half a millisecond later, as were the records of 400 calls.
We first blamed the profiler. Our guess now is that the core is shared with another tenant's thread, or that the TLB forgets first. Batches of 8 to 12 gained nothing more than those of 24 to 32.

That may be why [earlier trials](log-unit.md#what-lost) of fetching notices and waiting ULRs showed nothing: they made a batch that was already too large still larger.

### The features' share

Care's state, Cx and tariffs were allowed 3% together. In a profile before these changes, their code had 1.0, 0.05 and 1.6% of the thread. We put the fetch of care's own row at 0.7% more.
The tariffs' share was mostly a hash table of plans, and is now 0.5%, which makes about 2.2% in all.

## What lost

The patches are in `experiments/two-builds`.

| Trial | Result | Patch, and its commit |
|---|---|---|
| Calls and answers cross the rings as objects, with no encoding or decoding | 1.6% less, on one thread. Between cores it would gain less, and the simulator would no longer run the same path. | `objects-on-rings.patch`, 889181dc |
| Each partition's small objects are fetched in one short loop of 184 loads, once a turn | With 64 partitions, the fetch took 6% and saved 6% | `hot-objects.patch`, a201989d |
| Up to 512 calls are sorted, and served partition by partition | 2% more, with 64 partitions | `sorted-calls.patch`, a201989d |
| One array for all of a turn's answers, in place of one for each connection | 1% more. Stores that miss overlap by themselves, at 6 ns each. | `one-output-array.patch`, a201989d |
| Two calls of AES for a whole AIR, and all messages written before the first hash | In a loop, 531 against 553 ns for two vectors. The first half alone showed nothing in a node. | `staged-vectors.patch`, 13adec4e |
| A new record for each request, in place of the pool | 2% less, for 1,170 bytes of garbage a request in place of 830, and so 40% more pauses | |
| All of a shard's MMEs are fetched before a turn's entries | 30 ns, with 200 MMEs, which is within the noise | |
| The JVM's own limits on inlining | 2.7% less. [Small pieces](slow-nodes.md) are worth more in an overload. | |
| Trusted final fields, wider type profiles and inlined short copies, together | 0.8% less | |
| `-XX:+UseCondCardMark`, with two shards; `-XX:UseAVX=2` | No gain | |

We had expected garbage to cost much, since it sweeps the cache. The pool's trial says otherwise: 40% more of it was cheaper than fetching used records. So we left the 800 bytes alone. No one kind of object is above 7% of them.

## Not built

| Option | The most that it could gain, by the profile |
|---|---|
| One frame and one acknowledgement for each pair of shards | Part of the 4% that Raft's messages and flushes take. Each partition must still be told. |
| Entries applied from their bytes | 1% |
| Reading plain sockets without Netty | 1.5% |
| Setting AES keys through the provider's own functions | 1% |
| Rows at computed addresses, with no table of pages | 1% |

## What is left

The floor's prototype had no elections, time-outs, duplicate detection, IND slots, snapshots, admission or metrics. Each of those is a few objects and a few hundred instructions here, and together they are the gap.
We see no way to 5.5 µs but a second, fused path for usual requests, which would hold every rule twice. More cores are the cheaper way to ten times the peak.
