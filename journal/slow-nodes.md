# An overload that fed on the compiler

All runs had six cores of a shared AMD EPYC machine. Its speed varied so much that one lab served from 113,000 to 212,000 AIRs a second within one steady run. Single runs rank only large effects.

## Problem

Three nodes on one core fell to under 100 attaches a second soon after an overload began. So did two nodes with a core each, at five times their capacity: 130 AIRs a second, beside 900,000 refusals.

`-Xlog:deoptimization=debug` and the threads' CPU times showed a chain:

1. A request waits or expires for the first time, which takes a branch that the compiler had left out. It had inlined most of a request's way into a few methods, and those are thrown away.
2. The compiler takes half the core, and the thread runs slow code on the other half.
3. Sockets back up. Peers count as held up, and requests come again with the T flag. That is some 40 more such branches.
4. Reading alone now fills a turn, so the window falls to its least. With equal quotas every connection is behind, and all that is read is too old to serve.

## What was tried

Three nodes share a core, and get 15 s of overload. The rate was doubled once other work had made 30,000 attaches a second no overload. They can serve 35,000 to 45,000.

| Change | Offered | Attaches a second | Worst second | Quorums lost |
|---|---|---|---|---|
| None | 30,000 | 4,889 | 76 | 0 |
| The training run plays stalls in a flood | 30,000 | 14,420 | 799 | 0 |
| And its other sites are full; the lightest connections are read first | 60,000 | 9,177 | 226 | 11 |
| The last, with `PerMethodTrapLimit=1` | 60,000 | 12,636 | 16 | 32 |
| **The same, with `InlineSmallCode=700 FreqInlineSize=120` instead** | 60,000 | 33,737 | 16,236 | 0 |
| And waiting requests off the heap | 70,000 | 24,905 | 7,074 | 0 |

Training cut the branches that the overload found from 65 to 26. It cannot remove the rest: a stored profile does not load a class, link a record's `equals`, or cover the class that the JVM makes for a `switch` on types.
So we stopped hunting for branches, and made each one cheap. With smaller pieces the compiler took at most 2% of a core through four overloads, where it had taken 45% for 10 s.
The price was about 3% of a shard's CPU with still smaller limits, which is within the noise. At 40 million subscribers no cost showed.

A stall of 0.6 s in each start's own warm-up did not teach the compiler those branches, and was dropped. With everything, two more runs gave 31,537 and 43,161, and their worst seconds about 19,000. The gains of reading the lightest first, and of the memory off the heap, were not measured apart.

## Back-pressure

Refusals cost CPU, and requests that stay in the MME's socket do not. So we read at most 3 MiB in a turn, lightest connections first, which should have left 75% of a thread for answers at any load.
`experiments/back-pressure` has the patch.

At five times the capacity it did serve more AIRs. But the heavy MMEs' CLAs and ULRs lay behind their AIRs, so only half to three quarters of the usual share of ULRs succeeded, and phones could not return to those MMEs.
Time-outs sent each request twice more. Service was not normal 10 s after the overload. At 13 times, connections were reset for unanswered watchdogs, and a node grew by 1.8 GB in four minutes.

So a thread reads all that it can in 28 ms of each turn. A quick refusal is what keeps the rest of a connection alive.

## The roofline of the refusals

A profile at ten times the capacity gave 190 ns of the kernel's for a refusal and 220 ns of ours. An answer of the usual mix took about 6.5 µs. An SRR is refused three times, and a refused attach sends no ULR.

| Times the capacity | 3 | 5 | 13 |
|---|---|---|---|
| Refusals for each request of capacity | 2.0 | 4.0 | 12 |
| What they leave at 410 ns, % | 87 | 75 | 24 |
| With the kernel's part alone | 94 | 89 | 66 |
| Goal | 90 | 80 | 70 |

So the kernel alone costs a 34th of an answer, and forbids both a fiftieth and 70% at 13 times. Every gain in the cost of an answer lowers these shares further.
A plain refusal is now its header, its Session-Id and prepared bytes, with no envelope. We expect about 70 ns from that, and did not measure it apart.

5012 for SRRs would save a fifth of the refusals. We still found no source that says that every SMS centre keeps its text after that code, so they keep 3004.

## Memory

The 282 MiB by which a node had grown in ten minutes were the entries that it keeps for the dead site: 16,384 in each of 256 partitions. It grows by about 400 MiB until four million ULRs have come, with or without an overload.
In ten minutes at three times the capacity, a node reached 2,307 MiB after a minute and ended with 2,308. Its old generation gained 0.5 MB a second, inside memory that it has from the start.
