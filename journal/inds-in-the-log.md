# Keeping a site's given INDs in the log

## Problem

Only a site's own disk knew which of a subscriber's INDs its MMEs hold. A lane [changes halves](halves-of-the-inds.md) at each recovery, so the second recovery after a vector returns to that vector's half.
If one of the two began with an empty disk, the lane took all five INDs for free. Two stories showed it: [a reboot and a rebuild](bugs/rebuild-loses-the-table-of-inds.md), and [an empty disk after a merge](bugs/merged-table-meets-an-empty-disk.md).
The manual listed more of the kind as corner cases: an empty disk and a reboot, two empty disks, an old image.

## Options

None but the last was built.

| Option | Verdict |
|---|---|
| A lane that lacks the table of its half lets another site answer | A held vector never expires, and nothing tells the lane that it has been used. So the doubt never ends: the site's AIRs would cross to another site for good, and after three such events no site is left. |
| After an empty disk, never return to the lost half | The lane must then keep its half through power cuts, so every AIR waits for the disk, for good. A second lost disk has no half left anyway. |
| Copy the half that a reboot leaves, once | It cures both stories. It does nothing for an empty disk and then a reboot, since the half that was in use is gone before it can be copied. |
| Copy the whole table, with the MMEs' ids, into the log | Exact, but 60 bytes a subscriber at each site, beside about 220. |
| **Copy only which slots are given, and in which order** | Chosen. 12 bits for a half, and 9 bytes a subscriber for the three sites. |

The earlier objection to a copy was that a slot from a split, which the opposite order of an empty disk protects, could go to the first other MME. That order still applies to the slots that the copy shows as free, so this needs a subscriber whose five are all taken.

## What was built

- **`GivenInds`** is part of the replicated state, from level 9 on. So snapshots, rebuilds and standbys bring it along with no code of their own.
- **`SlotReports`** sends the rows that differ from the log's, at most every 100 ms and 2,048 rows a partition, at 7 bytes each. An AIR that changes a slot only sets a bit.
  A bit is cleared when the log is seen to agree, and not when a report is sent. So a lost or refused report needs no handling, and a busy subscriber costs one record a round.
  Above 10,000 changed rows a second and partition, the reports fall behind and catch up later, which also bounds their cost.
- **A lane learns** the slots that the log has and its table lacks, under the id of an unknown MME. They are given away last-used last, like any others. A table that comes late from the old node puts the names back.
  It goes through 1,024 rows a tick after each start, and an AIR that is ahead of that walk has its own row done first. One pass at the recovery would have held the shard's other partitions up.
  The same walk finds what an earlier run gave and never reported, and fills the log after an upgrade.

## Cost

The peak ran on a million subscribers with a site dead and one shard a site, for 20 s, three times each way in turn. A request took 23.4, 22.1 and 22.8 µs of the nodes' time before, and 23.5, 21.6 and 22.9 with this and the [spill](spill-of-the-ring.md).
All processes shared six cores with other work. Up to 0.1% of the time was stolen, and in three runs the generator wrote over 10 ms late, so the waits rank nothing. It has not been timed near capacity.
- **A lane that another has followed takes the log's order** for the half that it was not using. A tester, a model, had shown that a stale, full table beat the log's, so that one other MME spoiled a held vector.
  The recovery sees another node on that half in the log, and rewrites only the rows that differ. We first compared the counts of restarts, but one restart in the split passed the stand-in's. Forgetting the whole half would have lost every name, and needed a new kind of record. It is one pass over the partition, which we have not timed.

## What is left

| Case | Cost | Could it be fixed? |
|---|---|---|
| An MME fetches both before a lost disk and after the next return to that half | It has two slots for a while, so it counts twice among the four others. | Yes, with the ids: 51 more bytes a subscriber. |
| An old image of a table in which all five slots were taken | It keeps its old order and names. | Partly, by preferring the log's order. The lane cannot tell an old image from a reboot, after which its own is the better one. |
| The disk is lost before the slot was reported, as in a split, and a second recovery follows | The slot counts as free, and goes last. | No. Nothing that has survived knows of the vector, and the usual AIR may wait for no other site. |

## A merged table that yielded to the log

In seed 1830 at commit f4cdc283, a node was cut off and gave a slot that it could not report. Its site then lost the other two, and its stand-in merged its table. The stand-in lost power before it could report that.
Its recovery saw another node on that half, and took the log's order, which freed the slot. The next MME got it. With all five slots taken, the log's outdated order did the same.

| Option | Verdict |
|---|---|
| Keep the slots that the log lacks | Built, since no table may free a slot. Alone it leaves the outdated order. |
| Record on disk that a table was merged, and keep it at the recovery | Not built. A stand-in offers its table to a returning node and goes on issuing, so there the log is the later one. It also needs a new record. |
| **Yield only to a successor** | Built. A predecessor is fenced, and has reported nothing since this lane began. The log shows a successor by a higher count, or by another node on the half of its last count. |

`LoggedIndsTest` has the story, with two earlier MMEs and with five. Both failed before the change.
