# What an attach costs in the comeback

## Problem

On a host that stole a tenth, four cores a site attached 505,000 phones a second beside a dead site, and [one round needs 715,000](late-refusals.md#the-budget). The profile had 33 parts, of which none took over a tenth.
So we cut all layers at once. [The table](time-table.md#the-comeback-before-and-after-091) has the whole runs.

| Layer | ns an attach before, both sites together | It fell by | |
|---|---|---|---|
| The agent, with 4.3 refusals | 4,400 | 41% | [Its changes](agent-costs.md) |
| The shard's way of a ULR | 5,100 | About 10% | [Its changes](instructions-of-a-ulr.md) |
| Sockets, trunks and the disk | 4,300 | About 10% | [Its changes](bytes-in-and-out.md) |
| Vectors and lanes | 1,150 | About 7% | Below |
| The collector and the compiler | 180 | | [The pauses](first-touches.md) |

Refusals also fall by themselves as the rate rises, to about two for each attach.

## Method

The host's speed swung by a third between runs, and it stole up to 29% while five labs ran on it. So each trial ran **one build at each live site in the same run**, and compared their profiles by part.
Both sites apply every ULR, so a site that is a few percent cheaper serves about three times that many percent more. The trials below had two shards and two cores a site, 10 million subscribers, and one run each.

## Vectors

Checks of arrays and segments took as many instructions as OpenSSL's own code. Its calls now get addresses of native memory, and a vector is put together there.

| | Java's instructions for an AIR's vectors | A shard's time for an AIR, in `shard-cost` |
|---|---|---|
| Before | 2,070 | 1.00, 0.99 |
| Native memory behind a checked segment | 1,930 | Not timed |
| **Native memory without checks, and the keys read without a loop** | 1,250 | 0.93, 0.95 |

That is under 1% of an attach. The price is a small class whose offsets only its callers bound.

## What lost

| Trial | Result |
|---|---|
| A window of 625 calls in place of 2,500 | That site attached 86,000 a second, and the other 128,000. |
| A window of 8,000 | 131,000 against 104,000, by 5% less fixed cost. But ULRs failed. |
| A window of 5,000 ([the patch](../experiments/larger-window/twice-the-window.patch), for abfc3561b) | 143,000 against 126,000, or 3 to 4% of the cost. It landed, and three runs at full size then [collapsed for some seconds](bugs/long-turns-starve-the-log.md). With that bug fixed it still recovered more slowly. A ULR's p99 is 300 ms in place of 200, and one that has waited its longest has only 240 left. |
| Batches every 16 ms in place of 4 | About 1% |
| No stand-ins | No difference in the cost of a request |
| `-XX:+UseCondCardMark` | None. We had suspected that the threads share lines of the card table. |
| The compiler's own limits on inlining | It took 18% of the cores in the comeback, and 2.5% with ours. |

## What stands in the way

A cached line on another page costs 30 ns on this host, and a lone miss 390, since it backs its guest with small pages. Each site still runs about 2,600 instructions to apply a ULR, and the kernel takes a fifth of the cores for the sockets.
Whole runs on a quiet machine gained less than these trials. The rate is near what a round needs, so the host's speed and any pause decide between one minute and thirteen.
