# The heap's size, and what filled its old generation

## Problem

A node of 40 million subscribers held 216 bytes for each, against a goal of 200. Its old generation also grew by 1 to 4 MB a second, and we did not know by what.

The same program held 208 bytes on a lab that 0.7.0 had made, and so did 0.7.0. The other 8 match `LastWrites`, which level 7 adds.
The heap was 1,200 MiB, or 31 bytes a subscriber, and all of it was touched at the start. After a full collection, 119 MB of it lived.

## What was promoted

async-profiler's `alloc,live` ran from the start of two nodes through 70 s at seven times the peak. Its table filled, so the counts favour what came early.

| Allocated by | Of 2,048 samples | Change |
|---|---|---|
| `EntryLog`'s pages | 264, and probably most of 367 more from `Encoder.putRaw` | Eight spare pages in place of one |
| A Diameter connection's array for a turn's answers | 184 | It shrinks 16 times more slowly. |
| The buffers of each file that is written | 97 | An object may survive three pauses in place of one. |

We had [tried the spare pages before](tail.md#not-kept-or-not-built), in a small lab, and wrongly dropped them.

## Options

All runs had 40 million subscribers, 4 cores a site and a site dead. The figures are for 14 to 16 s at eight times the peak, before subscribers had [care's state](care-state.md).

| Heap | Bytes a subscriber | Promoted, MB/s | Median pause, ms | Seconds between a node's pauses |
|---|---|---|---|---|
| 1,200 MiB, touched | 215, 219, 216 | 3.9, 2.6, 1.9 | 7, 8, 6 | 1.6 to 1.9 |
| The same, surviving five pauses in larger spaces | 216 | 3.2 | 9 | 1.6 |
| 560 MiB, touched, of which 320 are young | 199, 199 | 2.9, 3.3 | 6, 6 | 0.9 |
| **900 MiB, untouched, with the three changes above** | 202, 200 | 1.2, 0.7 | 10, 5 | 1.3 |

The second row shows that patience alone gains nothing. The pages and the arrays were not measured apart. The host's noise hid any effect on the attaches.

We chose the untouched heap, since reading the disk touches the young generation anyway, and the old one then costs only what reaches it.
A fixed `-Xmn` would also conflict with an operator's smaller `-Xmx`.

## What is left

With care's state and the changes that came with it, a node holds 217 to 222 bytes a subscriber. In ten minutes at five times the peak, the old generation grew by 0.2 MB a second, and the node by 66 MiB.

| Of a node's 219 to 230 bytes a subscriber | Bytes | Basis |
|---|---|---|
| The tables of 0.7.0 | 158 | [Measured](row-layout.md) |
| Care's device and last visit | 16 | The row's width |
| `LastWrites` | 8 | The row's width |
| The young generation | 12 | 450 MiB |
| The old one | 3 or more | 119 MB live, and what is promoted |
| Entries for an absent site | Up to 14 | 550 MB |
| The JVM's code and classes, buffers, and pooled pages | 8 to 19 | What remains |

Without the 24 bytes of level 7's fields, that is 195 to 206, against the goal of 200. In one later run the tables held 181 of 221 bytes.

The parallel collector grows that generation rather than collect it, so memory can still creep towards the heap's limit over hours of such load. No run was that long. A full collection that we forced took 83 ms.
