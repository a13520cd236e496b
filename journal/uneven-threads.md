# Uneven threads

## Problem

Eight times the peak held, and ten times had 61 to 91% of attaches on time. A node's busiest thread had [110 to 116% of the mean bytes](packets.md#uneven-threads), and its requests were the tail. We expected 6 to 14% more capacity from evening that out.

**Sharing work among the threads showed no gain at full size, and ten times is still missed.** We kept one small change: each shard has cores of its own.
Behind relays the sharing does gain, and [a later form of it](stand-ins.md) is now in the product.

## Options

| Option | Verdict |
|---|---|
| Move a connection | Not built. The agent is under half of a thread's work, so 115% of the bytes is about 107% of the time. Routes, Resets and questions for Sh would all have to survive the move. It is also too slow for a core that is slow for a second. |
| Another thread makes the busy one's `send` calls | Not built. It could shift 6 to 12% of a thread, and nothing of a connection with TLS. |
| Another thread runs a turn of the busy one's shard | Built, and not kept ([the patch](../experiments/uneven-threads/README.md)). |
| **Hold each shard to its share of the cores** | Kept |

## Shared turns

A shard got a lock that nobody waits for, and a queue of tasks. A thread ran another's shard if that had work, and had gone without a turn for longer than the thread's own last turn, and for 2 ms.
No connection moves and no message changes, so no peer can miss anything. A shard got one such turn between two at home, since its trunks are read only there.

Its tests caught three planted bugs: no lock, a batch that overtakes queued ones, and no limit on turns away from home. With the wait set to 0, four minutes of `hss lab chaos` had about 860,000 such turns and 11 faults, and broke no promise.

## Figures

Each trial was [on or off at random in each second](tail.md#switching-within-a-run), and each column is one run. A site was dead. The figures are the change in a ULR's median wait beyond the round trip, and in an attach's at p99, in %.

These two had 40 million subscribers and 4 cores a site, for 85 s each. At most 0.4% was stolen, and the generator wrote 1.3 ms late or less at p99.

| Trial | Ten times the peak | The storm |
|---|---|---|
| The waits themselves, ms | 24, 146 | 6.6, 13 |
| Standard error | 5, 33 | 1, 2 |
| Shared turns | +5, +15 | +1, 0 |
| **Each shard on its own core** | −9, −12 | −2, −3 |
| Each thread serves every shard's calls once a turn | +11, −16 | +4, +2 |
| Entries applied as soon as their flush ends | +3, −11 | 0, +2 |
| A slice of 0.1 ms for the log's threads | −2, +7 | −6, −5 |

That host could not carry ten times: 65% were on time, and 82,646 requests failed. Every thread had 89% of a core, with turns of 4 to 10 ms. So the run cannot rule out a gain just below capacity.

In its storm, the median second's AIR p99 was 3.3 ms. Pinning took 4% off that, and the log's short slice added 7%. An earlier run on another host had 7 ms over all its seconds, and we found no cause for that in our code.

The next had 2 million subscribers and 2 shards a site, on a crowded machine. Rates are scaled to four cores. The generator wrote 11 to 169 ms late at p99, so they rank only large effects.

| Trial | 3 times, 7% stolen | 4.4 times, 2% | 5.2 times, 2% | 6.6 times, pinned, 0.2% | 3 times, all on the same six cores, 0.3% |
|---|---|---|---|---|---|
| The waits themselves, ms | 15, 52 | 19, 81 | 22, 93 | 20, 66 | 16, 53 |
| Standard error | 4, 7 | 5, 8 | 5, 7 | 5, 6 | 3, 8 |
| Shared turns | +1, 0 | +5, +9 | −4, −11 | −5, −13 | +1, −1 |
| **Each shard on its share of the cores** | −20, −22 | | −31, −26 | | −3, −2 |
| A slice of 0.1 ms for the log's threads | −9, +6 | −8, −7 | −5, +1 | | −2, +12 |
| One of 0.5 ms for the shards | −7, −14 | | | −4, −2 | −1, +3 |
| The collector's threads pinned | −1, −2 | | | | |
| The twins' trunk read after every step | | | | 0, −3 | |
| A light connection's answers held for 1.5 ms | | | | 0, +10 | |

## The choice

Shared turns gained in two runs of seven, by about two standard errors each. That does not pay for a shard that several threads may touch. We guess that a turn on a cold cache costs most of what it shifts.
They were not tried where one connection carries most of a node's traffic, which should suit them best.

We had [dismissed pinning](tail.md#switching-within-a-run) twice. Then `perf` showed a node's two cores idle for 10 to 30% of the time, while its shards together waited 0.4 s a second for one. We guess that Linux takes an idle virtual processor for one that its host has preempted.
Pinning thus gains most on a busy host, and little on a quiet one.

A node divides the cores that it may use among its shards, and all may use the remainder. With fewer cores than shards nothing changes. The log's threads and the JVM's own run anywhere.

## Whole runs

Pinning then ran alternately with its base, 5f1b58dd, with 40 million subscribers. The rows are in order, and each cell has eight and ten times the peak. **The two quiet runs show neither a gain nor a loss.**

| Build | On time, % | Stolen, % | Failed at ten times |
|---|---|---|---|
| Pinned | 99.61, 87.6 | 0.1, 0.1 | 0 |
| Base | 44.8, 8.5 | 8.7, 17.7 | 774,000 |
| Pinned | 88.8, 32.1 | 0.7, 0.5 | 39,000 |
| Base | 99.58, 89.1 | 0.1, 0 | 0 |

At ten times the generator wrote 1.2, 4.5, 4.3 and 1.1 ms late at p99. So we take the third run's host for slow too, though it stole little. In the storm all four had 100.00% on time, and an AIR p99 of 4 to 5 ms.

## What is left

At ten times a request cost 8.4 µs, which is all that the cores have. We found no stage left to remove in a new profile, as in [the last](where-the-time-goes.md#what-is-left).
