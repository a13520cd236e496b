# The whole path of a request

## Problem

A request cost 4.9 µs at 16 times the peak, and we wanted 4. Each layer had been [flattened by itself](time-table.md), so we looked for work between the layers.
The usual ULR also had a guard that was kept in step with the rules by hand.

**The goal was missed: a request costs 4.1 µs at 19 times the peak**, and little of the difference is our doing. A paced thread stays about 87% busy at any high load,
so the cost falls as the load rises. Only a figure near saturation says what a request needs.

## Where the time goes

All runs at full size had one dead site, four cores at each of the others, no racing phones and 16 s a step, on a crowded host. This profile is of the last build, at 18 times the peak.

| Part | ns a request |
|---|---|
| The agent | 1,190 |
| Vectors, and their lanes | 680 |
| Applying | 390 |
| Serving calls: AIRs, ULRs and the rest | 340 |
| Fetching rows ahead | 280 |
| Decoding and answering | 200 |
| Raft, and its timers | 170 |
| The hop within the process | 100 |
| Sockets, and the kernel | 750 |
| Other threads | 260 |

| Times the peak | µs a request | Attaches within 100 ms | Failed requests |
|---|---|---|---|
| 16 | 4.7 | 92% (98.7% in another run) | None |
| 18, the first step, with the profiler | 4.5 | 13% | 249,101 AIRs |
| 19 | 4.1 | 80% | None |
| 21, of which about 19.8 were served | 4.4 | 1% | 2.2 million |

## One set of rules

`UlrRules` now reads every ULR from its `UlrEntry`, and `UlrStep` only writes the row. The guard, the word of non-empty tables and the flag `plain` are gone.
Whether a cancel can stay [fresh](flat-state.md) is decided as the entry ends. Applying a ULR took 280 ns a request before and 294 after, in separate runs.

The old and the new classes gave the same answers, notices and snapshots for 400 random logs of 1,500 entries at levels 8 and 9, and 700 at level 7.

## What was kept

`experiments/shard-cost` gave the ratios. At full size one site ran the old build and the other the new, in one run.

| Change | In `shard-cost` | At full size |
|---|---|---|
| Together: a shard that writes over 8 KB of log a millisecond closes batches every 4 ms, and a partition's reads share one probe in each. A ticket names its MME. The index tries the row that the look-ahead saw. Rows lie in runs of 32 pages. | 0.94, twice | 1,888 to 1,825 ns behind the agent |
| Behind a relay: repeated cancels are fetched together | 0.94 | Not run |
| That, and shorter chains of notices | 0.92. Without a relay, 1.01. | No gain without a relay |
| The agent fetches its spare records together | | 1,214 to 1,193 ns in the agent, which is within the noise |

We did not measure the parts of the first row one by one.

Three random runs in seventeen lower the threshold to between 2 and 64 bytes, and so gather batches and probes. They catch the planted bug `gathered-read-joins-an-old-probe`. One that counted a batch as flushed before its beat was not caught in 100 such runs, so it names `GroupCommitTest`.

## What lost

| Option | Result |
|---|---|
| Gathering calls for 0.7 ms, and serving AIRs first | 2,162 ns against 2,148 |
| Writing to a link's and the log's buffers ahead of use | No gain |
| Sparser maps of peers and routes | 1.001 |
| The compiler's options for loops, and AVX2 in place of AVX-512 | 0.996 to 1.005 |
| The compiler's own limits on inlining | 0.964, and about 2% at full size. We keep ours, since larger methods take longer to compile again when the load changes. |
| Huge pages | The heap already had them. |

We had guessed that cache misses were most of the cost. Without the sweep that empties the cache between turns, `shard-cost` falls only from 0.94 to 0.87. With 6 partitions in place of 24 it falls to 0.80.
The rest is instructions, and no method stands out. So we did not build one frame for all partitions, or arrays of their hot fields: Raft and its timers are 4% of a request.

## What leaves the path

| Load, on a small lab | Off the flat path, for 100 requests |
|---|---|
| Tariffs, roamers, 3% racing phones and 300,000 phones in the IMS | 0.99, of which 0.86 are the log's messages |
| Behind relays | 12.6 notices |

Those notices are the second CLR that a phone needs when it moves twice within 12 s, since a relay keeps no order. Each costs about 5 µs, and a small population has many.
To avoid its row, the log would have to authorise the second copy with the first. That changes the rules, and was not tried.

`calls_off_flat_path` also counts the agent's probes, which a shard without their partition refuses. They are 0.2 to 0.9 for 100 requests at full size.

## Not measured

The AIR by itself, and the storm beside a full IMS. A quarter of the storm beside 34,700 IMS requests a second, with 600,000 phones, had 99.66% on time and no failure.
The IMS's entries still make objects, and a PUR's XML and its compression take about 47 µs.
