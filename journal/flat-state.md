# The ULR's step, and cancels without rows

## Problem

A ULR is applied at every site, and so is the end of its cancel. Applying one asked about twenty tables whether anything was unusual, and searched the notices eight times.
Its cancel took a row, a bucket, a place in a free list and a live copy, all of which were cold when the CLA came. For every phone to be back in two minutes, 333,000 ULRs a second must pass.

The floor is the row: a slot of the index, two or three lines of the row and one of the visits. Fetched together they take about 110 ns here, and we guess 100 for the rest.

## What was built

The guard and the word for the side tables have [since been removed](one-path.md#one-set-of-rules).

| Step | Design |
|---|---|
| Applying | `UlrStep` reads the entry in place. Its guard is a few comparisons, and the general `UlrRules` end in the same step. |
| Side tables | One word says which are not empty. It is forgotten at every other kind of entry and worked out again, so no table has to keep it true. |
| The cancel | It lies in `FreshCancels`, a ring beside its live copy. An accepted, final copy ends with one store. Anything else first moves it into the table. |
| Proposing and answering | `PromptUlrs` writes the entry from the call and the reply from the row. A refused ULR is rebuilt from its entry. |

No byte of an entry, a row or a snapshot has changed, so level 8 has the same path, and a subscriber takes no more memory.

### Where the usual cancel lies

| Option | Verdict |
|---|---|
| In the subscriber's row | The row has no spare bit, and snapshots copy its pages. The CLA would also fetch the row again. |
| In a ring, found through the row's registered index | No index to keep. But each rule that stamps a row would have to move the cancel first, and one that forgot would hide a live CLR. |
| **In a ring with hash chains that are never unlinked** | Chosen. A chain ends at the first id that is no longer live. The table's two ways in, by IMSI and by scanning, move a cancel in, so the rules are as they were. |

A flag in the row for "nothing unusual" lost for the same lack of a bit. A partition that has a deleted or revoked SIM therefore probes three sets of bits for each ULR.

## Each gain by itself

`experiments/shard-cost` alternates builds on one thread: two shards, 24 partitions, 100 ULRs a millisecond, each with its CLR. It includes Raft. We switched each step off in the final code, on a crowded machine.

| | Time, and its quartiles | Garbage, bytes a ULR |
|---|---|---|
| Neither | 1 (4.8 µs) | 1,455 |
| Flat applying, with fresh cancels | 0.71 (0.66 to 0.75) | 895 |
| Flat proposing and answering | 0.91 (0.87 to 0.97) | 614 |
| Both | 0.63 (0.60 to 0.71) | 52 |

`experiments/applying` times one site's applying alone, with 4.8 million rows. These are ns a ULR in three pairs of runs, each side by side.

| | Applying | Settling its cancel | Garbage, bytes |
|---|---|---|---|
| Before | 650; 902; 1,056 | 82; 110; 128 | 140 |
| After | 377; 520; 612 | 16; 28; 26 | 4 |

## What leaves the path

| Load, on two sites of one core | Entries that took the rules, for 100 requests |
|---|---|
| 200 tariffs, roamers, VoLTE and 3% racing phones, while the guard refused any ULR that had arrived before its row's last entry | 1.86 |
| The same at somewhat other rates, once only a stale or uncheckable ULR is refused | 0.08 |

The first guard also refused a subscriber with any notice at all. An alert lasts 12 s and an ignored PPR for days, so it now looks for one that bears on the ULR.

**Behind relays, 11 notices for 100 requests took the general code**, in a run with 2 million subscribers. A relay keeps no order, so a CLR within 12 s of its MME's ULA must be sent again, and
that second copy has a row. A [later trace](one-path.md#what-leaves-the-path) confirmed that cause. It falls with the share of phones that move twice in 12 s.

## What lost

Both were switched within one run. The figures are medians, in ns a ULR.

| Option | Without | With |
|---|---|---|
| The look-ahead leaves each row's number for the search that follows | 533 | 563 |
| A batch's old and new MMEs are fetched in one short loop (`experiments/applying/fetch-the-mmes.patch`) | 644 | 652 |
| The same, with 4 MiB streamed between turns | 768 | 804 |

The profile had blamed the second search and the catalogue for a quarter of the step. We guess that the processor already overlaps those loads with the work around them.

## How we know that it is the same

- The old and the new classes gave the same answers, notices and snapshots for 1,500 random logs of 1,500 entries, at levels 8 and 9. Later changes to the applying were compared with their predecessors. `PromptUlrs` has only the simulator's checks.
- `UlrStepTest` keeps that comparison, between the step and the rules. Its first version left 86% of its ULRs to the rules, since no row held their MMEs, so it now asserts the share.
- Six planted bugs break the guard and the ring, and the simulator catches each within 200 seeds.
- `StalledUlrsTest` caught our one mistake: a refused ULR was read back as if its owner had already dated the entry.

Reading every walk over the table found [an older bug](bugs/two-rtrs-swap-their-ids.md).

## What stands in the way

At full size this layer took 730 ns a request of the mix, against a budget of 500. No one part stands out: a ULR still touches some fifty cache lines of its partition's objects,
its two MMEs and its routes, and a turn of sockets pushes them out of the second-level cache. Fewer partitions for each thread would help, and so would one flat record for each.

With 200 tariffs, the walk from a row through its plan and profile took another 220 ns. A ULR now reads only an array and the tariff, in 120 ns.
Those are two single runs. The whole step took 620 ns in both, while the other layers were up to a tenth slower in the second, so the gain is not shown.

An SRR that stores its centre, its alerts, and the IMS's entries still make objects.
