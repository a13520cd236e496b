# Stand-ins for a full thread

## Problem

A connection is bound to its thread, and a carrier's HSS sees a few relays, of which some are heavy. The run at [sixteen times the peak](time-table.md) also had its late attaches at one site, and we suspected one full thread.

CPU time does not show a full thread, since a light one fills its time with short turns. So a scratch build printed each thread's turns. A turn's length is given as a request meets it: the mean, weighted by length.
All runs had a site dead, on a virtual machine with an Intel Xeon whose other cores ran builds.

| 40 million subscribers, 4 cores a site, no stand-ins | A thread's bytes, MB a second | Its turn, ms |
|---|---|---|
| 200 MMEs at 15 times the peak | 53 to 86 | 0.8 to 1.4, in the order of the bytes |
| 8 relays at 11 times, the thread that had both heavy ones | 111 | 4.8, and then a collapse |
| The other three of that node | 40 | 0.9 to 1.3 |

**So the suspicion holds for relays, and only weakly for direct MMEs.** Connections that open before any load are dealt in turn, so two heavy ones of eight share a thread at one site in seven. Two of our first three runs had that at one site.

## Options

| Option | Verdict |
|---|---|
| Move an open connection | Not built. To the log it would be a second connection of the same MME, which is safe. But the hosts behind a relay, their rates, the open CLRs and the watch on delivery would all have to move or overlap. And it cannot split one connection: 16 relays on 32 threads leave half of them without any. |
| Hand a connection's AIRs to other threads' agents | Not built. The copies out and back cost about a third of what would move, and admission and metrics are per thread. |
| Compute vectors on another thread | Not built. That is a tenth of a thread, and two heavy relays need nearly half of one moved. |
| More agents than threads, which move whole | Not built. An eighth of the agent's work is too coarse a step, and each agent adds links and heartbeats. |
| **Another thread takes a turn of the shard** | Built. The shard is over half of a thread's work, and has no socket. No message or route changes, so the simulator needs no rule. |

We had [tried that](uneven-threads.md#shared-turns) with direct MMEs, and found no gain. It now differs in three ways:

- A seat that is away stays away until its own thread finds it overdue. Before, that thread served the shard again at its next step, so little work could move.
- Only a thread that serves its sockets in slices is helped. A light load therefore never meets a stand-in.
- Help goes on for as long as the busy thread has polled within 20 ms, and not for one turn alone.

## Figures

The setting changed within each run, unless a table says otherwise.

With 40 million subscribers and 200 direct MMEs, help was on or off for 4 s at a time. At most 0.3% was stolen, and the generator wrote 3.5 ms late at p99 in the first step.

| Times the peak | Stand-ins | % on time in each window of 2 s | The slowest thread's turn beside the quickest's, ms |
|---|---|---|---|
| 16 | On | 100, 100, 99.7, 98.7, 99.8 | 0.8 and 0.7 |
| 16 | Off | 50.7, 100, 99.3, 99.9, 89.9 | 0.9 and 0.7 |
| 17, which was all that the host carried | On | 27 to 51 | 2.6 and 2.5 |
| 17 | Off | 4 to 74 | 13 and 3 |

The turns are those of one typical second. **So the threads are even now, but five windows do not prove a gain in attaches.** The late windows have turns of 10 to 40 ms on several threads at once, which no sharing cures.
At 17 times, young collections of about 130 ms began a collapse of 6 s, while help was off.

| 40 million, 8 relays, 10 times; both heavy ones on one thread; 6 s each | That thread's turn, ms | The others' | On time, % |
|---|---|---|---|
| With stand-ins | 1.1 to 1.4 | 0.8 to 0.9 | 97.6 |
| Without | 1.0 to 1.9 | 0.6 to 0.9 | 99.3 |

Below the heavy thread's limit there is no gain, then. The difference in attaches lies within what the host's noise made of equal steps.

The limit itself moves. These are two runs with 4 million subscribers and two cores a site, behind one relay, so that one thread has twice the mean.

| Times the peak, scaled to four cores | With: % on time | Failed | Without | Failed |
|---|---|---|---|---|
| 8 | 87.3 | 0 | 96.1 | 0 |
| 10 | 90.8 | 0 | 91.4 | 0 |
| 12 | 69.0 | 0 | 0.2 | 1,529,000 |
| 14 | 0.0 | 1,837,000 | | |

The relay itself added 7 to 13 ms at p99 in each direction, and in both collapses the generator was late too.

| Overdue after | The turns of two heavy and two light threads, ms | Stand-ins a second, by each |
|---|---|---|
| Never | 3.0, 4.8, 1.5, 1.6 | 0 |
| 3 ms, and 130% of the helper's turn | 3.0, 2.7, 2.2, 2.0 | 25 |
| 1.5 ms and 100% | 2.5, 2.7, 2.3, 2.6 | 120 |
| 0.7 ms and 80% | 1.8, 2.1, 1.8, 1.8 | 220 |

Each row is one second at 11 times. We took 1 ms and 80%.

## Relays against direct connections

The run at 16 times was followed at once by one behind 8 relays, with help on and off in turn. The heavy two had a thread each.

| Times the peak | Share of the direct rate | % on time | Failed | Cores idle | The relays' own delay for a pass, p99 |
|---|---|---|---|---|---|
| 12 | 75% | 74.6 | 0 | 22% | 15.6 ms |
| 13 | 81% | 85.2 | 0 | 25% | 13.8 ms |

**The goal of 80% is met for the rate, and missed for the waits.** The nodes' turns took about 1 ms, as at 16 times without relays. But an attach passes a relay four times, and the relays share the generator's eight cores.
Windows with help were no better than those without: 88 against 92% at the median, at 13 times. Relays on cores of their own would settle it.

Of 100 requests, 10 to 14 made a second copy of a cancel. One through a relay is final only if the phone's last ULA is 12 s old, but that explains about 4. The rest fell as the run went on, so we take it for a start's backlog, and did not trace it.

## What we got wrong

- The limit of 64 KiB of unsent bytes, above which a connection gets no cancel, looked too low for a relay. It was reached in one of 571 seconds of a thread.
- We first ran the relays on two of the generator's threads, which were full at 11 times. They now have three.
- One run on starved cores, whose relays lay 2.4 s behind at p99 and silent for 13 s, had a phone taken back and six registered MMEs left cancelled. The replicas were alike.
  That fits [what a relay that holds requests does](bugs/cancel-of-unknown-fate.md), but the run kept no history, and four more passed. Their relays were never over 0.11 s behind.
  A tester, a model, then got the same report with no late CLR, by holding 3% of the ULRs for 6 s. On the wire each accused MME was rightly cancelled, and the check had dropped the held ULR as too late.

## How we know that a shard cannot tell

`SeatTest` has three threads and a trunk call one core, whose events must keep their order and never overlap. With help forced in every turn, 150 s of `hss lab chaos` had 1.8 million stand-ins and 11 faults.
No promise broke, and the three sites' replicas were alike afterwards.
Four planted bugs cover the lock, the order of a trunk's batches, the end of help for a stalled thread, and a seat's way home.
Their script at first ran only the tests of the simulator and the modules below it, which leaves the transport out. It now finds each test's module.
