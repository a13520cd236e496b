# Sockets in slices

## Problem

Diameter's `send` and `recv`, the poll, Netty and the trunks' TLS cost about 3.1 µs a request, of the 4 that sixteen times the peak allows. Most of it is paid for each call and not for each byte,
and every turn made two calls on every socket. A short turn was therefore dear, and a long one made each of an attach's dozen queues long.

## Method

A site was dead. The others had one or two cores and as many shards, with 24 partitions, 2 million subscribers and 50 MMEs for each. Rates are scaled to four cores, and **four were not run here**.
The machine was a 32-core Intel virtual one, whose other cores were busy. At most 0.5% was stolen.

Each variant ran for a second at a time, in shuffled order, [within one run](tail.md#switching-within-a-run). A cell is the median of 11 to 16 such seconds. Waits are in ms beyond the round trip.
CPU is the shards' at both sites, in µs a request, and resolves about 0.1. A p99 resolves about 4 ms. The other layers changed between runs, so compare only within a table.

## The design

A turn begins every 0.5 ms, and serves the rings, the trunks and the disk. A busy thread gives each socket one slot of a round for its read, and one for its write two slots later, when the shards have answered.
It then never sleeps in the poll, so nobody pays for waking it. The first message after a lull is served at once.

| Choice | Why |
|---|---|
| Slots go by the clock, and not by counting turns | When turns grow longer than a round, every socket is due in each. So an overload behaves as before, and `ReadShares` stays as it was. |
| The round follows the thread's busy share | A fixed number of sockets a turn would delay the storm's AIRs to save CPU time that is not short. |
| A socket that gathers 64 KiB does not wait for its slot | A relay's round would otherwise be one long turn. At 32 KiB, an average MME at sixteen times would pay for two writes a round. |
| A relayed request is written in its own turn | Its deadline is judged at the write. |
| Asking for the stream's position writes what has gathered | `DeliveryWatch` would otherwise take a ULA that still waits for its slot as delivered with what went before. |

## Slices

One shard a site, at 7 times the peak. The generator wrote 1.6 ms late at p99.

| Slices | CPU | AIR p50 | Attach p50 | Attach p99 |
|---|---|---|---|---|
| 1, as before | 9.71 | 1.8 | 10.1 | 23 |
| 4 | 8.88 | 3.2 | 12.2 | 23 |
| 8 | 8.67 | 4.3 | 15.8 | 30 |
| 8, written three slots later | 8.45 | 4.6 | 15.3 | 26 |
| 8, and 2 ms between writes to other sites | 8.42 | 4.2 | 16.5 | 28 |
| 4 slots of 1 ms | 8.17 | 4.3 | 16.5 | 32 |

Two shards a site, at 9 times. It wrote 1.9 ms late.

| Slices | CPU | AIR p50 | Attach p50 | Attach p99 |
|---|---|---|---|---|
| 4 | 7.05 | 3.3 | 15.8 | 30 |
| 8, every socket in the poll | 6.85 | 4.3 | 16.5 | 31 |
| 8 | 6.89 | 4.3 | 17.3 | 35 |
| 8, written three slots later | 6.78 | 4.7 | 17.3 | 30 |
| The same, and 1.8 ms between writes to other sites | 6.67 | 4.7 | 17.3 | 27 |
| 12, written three slots later | 6.68 | 5.4 | 19.9 | 35 |
| 4 slots of 1 ms | 6.52 | 5.2 | 17.3 | 29 |

So [what lost before](request-path.md#what-lost) now gains about 1 µs, and most of that comes with the first four slices.
Longer slots gain too, but a full thread's turns lengthen by themselves, so they would add no capacity.

Taking busy sockets out of the poll did not show in these figures. In profiles `epoll_wait` fell from 147 ns to 9, though the second run had fewer turns.

### The storm

We first took slices from 65% busy, and gave them up below 45%. That was too early. In the storm, on one core that the compiler still used, a thread took five. The generator wrote 1.7 ms late.

| Slices | CPU | AIR p50 | Attach p50 | Attach p99 |
|---|---|---|---|---|
| From 65% | 14.2 | 2.9 | 10.7 | 20 |
| 2 | 15.6 | 1.5 | 7.6 | 18 |
| 1 | 15.8 | 1.3 | 7.6 | 15 |

From 77% on, the same storm took none, and an attach's p99 was 12 ms.

### A full thread

We had expected more slices to win near capacity, and allowed twelve. Two shards a site, at 12 times, said otherwise. The generator wrote 7.7 ms late at p99, which all variants share.

| Slices | CPU | AIR p50 | Attach p50 | Attach p99 | On time, % |
|---|---|---|---|---|---|
| 4 | 6.01 | 4.5 | 18.3 | 41 | 98.8 |
| Up to 12, from 77 to 87% busy | 5.66 | 6.0 | 23.5 | 49 | 96.6 |
| 12 | 5.56 | 6.3 | 24.0 | 50 | 95.2 |

A thread then took its second slice at 78% busy, its fifth at 92%, and its eighth and last at 97%. It [now takes them later still](late-attaches.md#what-was-kept). So the layer costs more CPU time than it might, in return for more attaches on time.

That rule then ran at 13 times, on later code. The generator wrote 2.6 ms late. The whole run had 98.3% on time, for 5.9 µs in all, and its misses lay in a few seconds that we did not trace.

| Slices | CPU | AIR p50 | Attach p50 | Attach p99 |
|---|---|---|---|---|
| 2 | 5.68 | 3.0 | 14.2 | 31 |
| 4 | 5.53 | 3.8 | 15.3 | 30 |
| By that rule: 5.7 on average | 5.43 | 4.1 | 16.3 | 32 |
| 8 | 5.27 | 4.6 | 17.6 | 35 |

So at high rates slices gain less than at 7 times: each call is fuller anyway, and turns lengthen by themselves.

### The scheduler

Shards wait for their cores a tenth of the time, behind the disk's threads and the compiler. Each shard already [keeps to its share](uneven-threads.md) of the cores. None of these gained in all its runs, so none was taken.

| Attach p99 | Two nodes, 7 times | Two shards, 11 times | Behind relays, 9 times |
|---|---|---|---|
| As it is | 44 | 35 | 40 |
| A time slice of 0.3 ms for the shards | 38, with 0.1 for the spool | 29 | 41 |
| `SCHED_BATCH` for snapshots, segments and the compiler | 36 | 34 | |
| Both | | 32, with 0.1 for the spool | 46 |
| `SCHED_BATCH` at nice 5 | | 30 | |

`SCHED_BATCH` did shorten the shards' wait for a core by about a fifth each time.

## What lost, or was not built

| Option | Result |
|---|---|
| `recv` and `send` straight on the heap, by critical downcalls | Built first. It saves two copies, about 70 ns by the profile. But each call makes a segment, which broke the garbage budget, holds up the collector, and hides its caller from the profiler. |
| Writing just before each read | Half of a `recv` is the ACK that it sends, which the write would carry. But an answer would then wait a whole round. For equal waits the round must be 2.9 ms in place of 4, which by arithmetic costs more. |
| The trunks without Netty's pipeline | A write takes about 14 µs outside the kernel, of which the TLS engine has over half. Halving the writes gained more. |

We suspected the arrival clock when a test saw a message dated 3.6 ms after its `write`. In 150 repeats, each such message that we looked at was still in its sender's own queue, for want of a window.

## SCTP

[Before](sctp.md#where-the-sockets-live), it had a thread of its own, since Netty's channel would have merged its messages. With no channel between, an association is just another `Wire` under the same connection.
A message still takes a system call each way, and its speed is unknown: this machine's kernel lacks SCTP.

## Other nodes

Two nodes of one shard a site, at 7 times. The generator wrote 2.2 ms late.

| Trunks | CPU | AIR p50 | Attach p50 |
|---|---|---|---|
| As before | 8.54 | 5.0 | 17.1 |
| Replies' calls fetched together, as from a ring | 8.53 | 4.9 | 17.1 |
| **Also at most four writes a round within the site, and two to others** | 8.27 | 5.6 | 19.9 |
| Two and two | 8.13 | 6.1 | 19.9 |

**A socket for each pair of threads was not built.** A write and its read take about 45 µs. In four nodes of four shards a thread would have twelve such sockets, which is half its core at one write a millisecond.
The shared trunks take a tenth of that, and a hand-over between threads now waits 0.25 ms on average. With one shard a node the trunks are direct already, and that is the shape which lost in the prototype's study.
What we did change is the reading: a trunk for up to eight threads' calls got 64 KiB a turn, as if for one. That was not timed.

## Relays

With two shards a site and 8 relays' connections, 9 times the peak cost 6.2 µs in the shards, and the median second had 99.2% on time. Direct connections had 99.8% at 11 times, for 6.0 µs, in another run.
That is about 80%, but **neither run found its highest rate**. The relays shared the generator's cores, and each pass through one added 7.6 ms at p99. With two threads, the heavy ones probably had one each.

| Option | Verdict |
|---|---|
| **A new connection goes to the thread with the least of the bytes and of the connections** | Kept. It helps a relay that returns under load. Those that connect before any load are still dealt in turn. |
| Move an open connection | Not built. A relay's is never idle, so its calls, its open CLRs and their routes would have to move with it, and the order of ULA and CLR rests on those. |
| Read less of a full connection in each turn | Not built. In an overload a turn lasts as long as the window's work, so a relay would back up, and its ULRs and CLAs with it. |

By arithmetic, two heavy relays on one of four threads leave about 80% of the direct rate, if the agent and its sockets are a third of a request. That was not run.

## What is left

The budget of 0.9 µs is missed. With eight slices, on two shards that were overloaded at 11 times, a profile had 1.44 µs a request.

| Part | µs | Of which for the bytes |
|---|---|---|
| `send` and `recv` on the Diameter sockets | 0.70 | 0.21: the kernel's copies, and its clearing of fresh pages |
| Our copies and framing | 0.20 | 0.10 |
| The trunks, the poll and the turn | 0.54 | |

A visit to a socket costs about 14 µs, and on loopback that includes the receiver's half of TCP. Only longer rounds make fewer visits, and they cost an attach more than they save.
