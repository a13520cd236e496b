# Threads, and pacing their turns

## Problem

The budget is 10 µs of CPU for an AIR over all processes. An AIR crosses an agent and a node, so it
takes at least three reads, three writes and the wake-ups between them. We expected those system
calls, not the protocol or the cryptography, to use up the budget.

## Threads

Each core (a shard, or one of an agent's loops) has one thread, which also owns its sockets and
their TLS. Each agent loop has its own link to every shard, so a request changes threads only by
crossing a socket. The price is links: loops times shards, each with heartbeats and its own small
batches. We did not build the alternative, shared I/O threads with queues to the cores.

## Pacing

A thread that keeps up with its load finds one message a turn, and pays a whole turn's system calls
for it. Batches form by themselves only once it is saturated. So a turn that did any work is
followed by a nap until its pace has passed.

`experiments/pacing/Pacing.java` has four reactors send 100-byte calls, at random moments, to four
that echo them, over TLS on loopback. CPU is that of all eight threads, for a call and its reply.
Ranges cover three alternating runs of 4 s, each after 4 s of warm-up, with ZGC, on a shared 32-core
AMD EPYC virtual machine.

| calls/s | pace | CPU a call, µs | p50, ms | p99, ms |
|---|---|---|---|---|
| 200,000 | none | 26.8 to 27.8 | 0.10 to 0.11 | 0.21 to 0.24 |
| 200,000 | 400 µs | 7.6 to 8.4 | 0.79 to 0.82 | 1.47 to 1.50 |
| 200,000 | 1 ms | 4.3 to 4.7 | 1.71 to 1.73 | 3.21 to 3.24 |
| 20,000 | none | 76 to 81 | 0.12 to 0.13 | 0.22 to 0.32 |
| 20,000 | 400 µs | 54 to 67 | 0.79 to 0.82 | 1.46 to 1.51 |
| 20,000 | 1 ms | 34 to 42 | 1.71 to 1.78 | 3.19 to 3.29 |

Cost follows turns, not messages. At 400 µs, ten times the calls took the eight threads from about
1.2 cores to only 1.6.

## Choice

400 µs. It cuts the CPU of a busy hop to under a third, for 0.7 ms at the median. A 1 ms pace nearly
halves it again, but its p99 of 3.2 ms leaves little of an AIR's 5 ms for anything else. Where CPU
matters more than that, set `-Dhss.paceMicros=1000`.

Pacing does little at low rates, where most batches still hold one message. Fewer threads are the
remedy there: a site should run no more loops and shards than its storm needs.

## Stretching a busy thread's turns

At ten times the peak a turn's work outlasts the pace, so the thread never naps, and still pays for a `send` and a `recv` on each
of its connections in every turn. Those calls were 30 to 45% of an agent. `Cadence` spaces the turns of a busy thread out, up to
four times the pace, so that each call carries more.

| Load, with a site dead | Stretches above | AIR p50 / p99, ms | Nodes, µs a request | Agents |
|---|---|---|---|---|
| Ten times the peak, 8 million, one run each | never | 2.9 / 12.9 | 8.3 | 6.8 |
| | 50% busy | 6.0 / 11.1 | 7.8 | 5.0 |
| The storm, 4 million, on a slower host, three runs each | never | p99 5.6 to 6.2 | about 17 | about 17.5 |
| | 50% busy | p99 7.6 to 9.0 | 13 | 12 |
| The storm, 4 million, two runs each | never | 1.4 to 1.6 / 2.5 to 6.0 | 9.2 to 12.2 | 10.5 to 11.7 |
| | 70% busy | 1.5 / 2.6 | 10.2 to 10.5 | 10.7 to 10.9 |
| | 70% busy, from a pace of 200 µs | 1.0 to 1.1 / 1.8 to 2.3 | 10.7 to 11.2 | 11.8 to 12.4 |

At 50% it already acted in the storm, and spent 2 to 3 ms of a 5 ms goal on CPU that was not short. It now starts at 70%. The
pace stays at 400 µs: 200 buys half a millisecond that the goal does not need, for about 8% more CPU.
