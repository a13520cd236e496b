# The cache misses of the flat path

## Problem

With 40 million subscribers on an AMD machine, fetching rows ahead took 490 ns a request, where the prototype took 180. Vectors took up to twice as long in a node as in a loop.
We suspected small pages for the first, and cold code for the second. Neither guess held on the machine that we had, and all that we gained is about 30 ns a request.

## How we measured

We used a shared Xeon with 300 MB of L3, and two nodes of one core and two million subscribers, at 237,500 requests a second with a site dead.
A trial build read the clock around each stage of a batch, and changed between the ways every 17 ms. Each figure is the mean of four to six windows of 4 s, from both nodes of one run.
Serving a batch varied by 3% between ways that did not touch it.

## The pages are huge

By a node's `smaps`, the heap, the compiled code and every chunk of tables from 4 MiB up lie wholly on huge pages. All partitions share those chunks, so a small table costs no page of its own.
A shard's first 4 MiB of tables and the witness are on small pages. With 10 million subscribers a shard, `experiments/shard-cost` had 94% of its anonymous memory on huge pages.

In a guest, a huge page is one entry of the TLB only if the host's page is huge too. `experiments/shard-cost/Pages.java` shows whether it is. These are ns, the medians of three rounds:

| | Huge pages | Small pages |
|---|---|---|
| A cached line, each on a page of its own | 6 | 23 |
| A place in 2 GiB, by itself | 171 | 306 |
| One of 24 places at once, of 1, 2 and 3 lines | 16, 24, 34 | 35, 39, 52 |
| One of 64 | 11, 20, 30 | 25, 33, 48 |

On huge pages the cost goes by lines, with about 16 in flight. On small ones most of it goes by places.
When one of the two nodes kept its tables on small pages, it fetched a call's rows in 169 ns and the other in 103.

**The AMD machine's 490 ns are not explained.** Here the same fetches take about 170 ns a request. There the cost went by tables and not by lines, as it does on small pages, although its profile shows the guest taking huge ones.
So we guess that its host has small pages. `Pages.java` would tell in ten seconds. If so, only fewer tables for each request will help.

## What a request touches

Each fetch has two dependent misses, the index's slot and then the row, and a batch has about 30 calls or 21 entries. The floor comes from the table above.

| | First | Then | Floor, ns | Measured |
|---|---|---|---|---|
| AIR | The slot | The row's head and the lane's row | 60 | 75 to 105, with the SRRs |
| ULR, at each site | The slot, and the chain of fresh cancels | The row and its visit | 80 | 130 |
| SRR by number | A slot, twice | The number's row, and later the subscriber's | 75 | With the AIRs |

## What was kept

| Step | Before and after, ns |
|---|---|
| The lookahead lists each line once, and reads all in one loop | A call: 94 and 89. An entry, with finding its key: 231 and 217. |
| A report of INDs is fetched by that lookahead, and read in place | A row: 34 and 24, at each site |

That is 1% of a shard, which `shard-cost` could not resolve: two copies of the new build took 0.99 and 1.01 of the old one's time. Twelve simulator seeds kept their fingerprints and counts.
The first row was timed in a draft with the same loops.

## What lost

| Idea | Result |
|---|---|
| Finding and reading a row in one loop, so that the search runs behind the misses | A call: 101 ns against 82 |
| Reading the slot as its key is added | A call, with finding its key: 169 ns against 112 |
| A batch's lanes first, and then all its vectors and replies | 4% of serving it, which is 40 ns a call and near the noise. It changes the order of replies, so equal seeds could not check it. |
| A batch's AIRs before its other calls | 1%, which is noise |
| Hashing the KASMEs of 32 AIRs of one to five vectors in stages (`experiments/vectors/Uneven.java`) | 3 to 5% at the median, and nothing at the least |
| A sparser table of the MMEs' keys | Nothing |
| Forcing the compiler to inline the accessors of rows | 2,046 ns a request in `shard-cost`, against 2,055 twice |
| The compiler's own limits on inlining | 1,947 ns there. Ours stay, for [the sake of overloads](slow-nodes.md). |

**The vectors are not cold.** In a node's loop over 29 AIRs, with their replies, one took 860 to 930 ns. Alone on the same cores, one took 580 to 600 ns at the least and 620 to 780 at the median, for even and uneven counts alike.
So the earlier 520 was a least time, and not what a busy host gives. We did not trace the rest of the gap.

## Tariffs, races and the IMS

One profile had 174,000 requests a second with 200 tariffs, roamers and 3% racing phones, and 10,000 more of the IMS. Applying took 972 ns for each of the former:

| | ns |
|---|---|
| The IMS's entries, which take the general code | 340 |
| ULRs | 440, of which 87 find what the MME may be told, and 36 take the general rules |
| Reports of INDs | 32 |
| SRRs that store their centre | 16 |
| Notices with a row, such as alerts | 19 |

So the IMS is what doubles this layer, at 6 µs for each of its requests. A flat SRR or alert could save only the last two rows, and we left them.
