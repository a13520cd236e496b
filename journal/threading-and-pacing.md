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
