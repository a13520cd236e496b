# The order of a turn, and its pace

## Problem

With 40 million subscribers at six times the peak, the median ULR took 86 ms, of which 60 are the round trip. A turn took about 4 ms. It read the sockets, served the calls, applied entries, started a flush, wrote the answers, and last wrote the trunks.
A finished flush was taken only with the next turn's sockets. So a forwarded ULR spent 1.8 turns at its owner, for a flush of 0.3 ms. By count an attach waited 8.6 turns.

## Method

Whole runs differed by more than the effects. So a scratch build held five variants, and both sites changed to the next every half second, by the time of day. Each agent timed its own ULRs, leaving out the first 0.2 s after a change.
A site had one core, with 500,000 subscribers and 50 MMEs in all, and one site was dead. Each cell has sites b and c, from 25 s of one run.

## The order

At 8.8 times the peak, scaled to four cores:

| Variant | ULR p50, ms | p90 |
|---|---|---|
| As before | 68.1, 68.1 | 84, 83 |
| Trunks written before the entries are applied | 67.2, 67.2 | 108, 129 |
| The flush starts after the sockets, and is taken before the trunks are written | 66.4, 66.3 | 95, 112 |
| The same, and entries are applied last | 67.7, 67.6 | 89, 97 |
| **Flushes and trunks are served twice in a turn** | 66.1, 66.3 | 77, 81 |

We had expected that one flush and one write a turn, well placed, would be best, since they cost nothing more. But both already have a least gap of 1 or 2 ms, which bounds their cost.
So the thread now serves them after each of a turn's three steps. That matters most in the rare long turns.

## The pace

At that rate the median turn took only 0.2 ms, and nearly all of it was system calls. At 9.6 times the peak:

| Variant | ULR p50, ms | p90 | The thread's CPU, % of a core |
|---|---|---|---|
| The old order, no naps | 73.0, 72.9 | 111, 100 | 85, 83 |
| Three steps, no naps | 70.9, 71.4 | 87, 89 | 86, 84 |
| **Turns 0.5 ms apart** | 70.1, 69.4 | 81, 85 | 76, 75 |
| 1 ms | 70.1, 72.5 | 89, 95 | 74, 74 |
| 2 ms | 72.7, 73.0 | 97, 94 | 80, 75 |

The naps leave the log's thread and the compiler some time that they need not take from a turn. Eight turns in a row need no nap, so a lone request waits for none.

A tenth of the thread's CPU time lay in turns of 10 ms or more, in every variant. Late attaches became rare after 45 s, so we take the compiler for their cause.

At the storm's rate on 2 cores a site, the event loops fell from 18.0 to 16.2 µs a request, and AIR p50 stayed at 2.8 ms. That is one run each, and includes other changes. So a light thread still spends most of its time on turns.

## The rings

With 2 cores a site, half of the calls change threads. At 6.5 times the peak, which was all that the generator could offer on its two cores, in 32 s:

| Variant | ULR p50, ms | p90 | AIR p90 |
|---|---|---|---|
| A shard reads its rings once a turn | 71.1, 70.7 | 81, 82 | 4.8, 6.0 |
| **Three times** | 70.5, 70.2 | 78, 78 | 4.6, 4.0 |
| Twice, and it applies entries twice | 70.7, 70.3 | 80, 80 | 4.6, 4.4 |
| Three times, and it applies twice, with five steps | 71.1, 71.1 | 88, 93 | 7.4, 14.4 |

## Not built

Reading and writing the Diameter sockets less often than the rest would shorten the other hops. With equal fixed costs in both parts, the best ratio gains 7% of an attach's wait, by arithmetic.
