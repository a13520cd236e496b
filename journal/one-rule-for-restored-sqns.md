# One rule for restored SQNs

## Problem

A restore writes through the ordinary API, and the cluster adds its surcharge to every write. So the restore took a surcharge off first: the highest that any full backup named. That was a guess at what a row already held.
It was [too high after a waiver](bugs/only-after-a-waiver-repeats-sqns.md), and [too low after a restore in place](bugs/restores-in-place-overshoot.md).

## Options

| Option | Verdict |
|---|---|
| Take off the surcharge that the cluster has now | A row then gets exactly its bound. But one that a waiver lost needs that waiver's 2^24, and a note would still count for rows that already have its jump. |
| Forget a note once the follower has passed the restore's end | A killed restore has no end, so four of those would still cost ten steps. |
| Note where the folder ended at each restore, and give each reading the jumps of the restores that read it | Exact for restores, but it says nothing of waivers. |
| **Store each partition's total surcharge beside the rows** | Chosen. |

A bound less its partition's total at that moment is the row's *net SEQ*. A restore or a waiver raises both by the same amount, so neither changes it. The rule is then:

> restored SEQ = the highest net SEQ of any reading + the total that the partition has now

A whole restore raises the totals by its jump first, and `--only` does not. `RestoredSeqs` has it. A row that was read after the total rose, and before the restore wrote it, has a lower net SEQ, so its earlier reading wins.

One total for the whole cluster would not do: after a waiver in one partition, it hides the next waiver in another.

## Costs

Backups have format 5 from level 8 on. A piece states the totals only when they or an epoch have changed, which then takes about 6 bytes for each partition.

A backup of format 4 has one total, for its full backup. [Notes supply the later ones](bugs/restores-in-place-overshoot.md), and `--only` [adds what a partition may not have had](bugs/only-misses-a-waiver-in-format-4.md).

A whole restore gives every partition the highest total, so the rows of one that had no waiver rise by that waiver too.
