# What the ring of slots does when it is full

## Problem

A restart keeps its [half of the INDs](halves-of-the-inds.md#what-was-built) only if the witness has every slot that the disk lacks. The ring holds 32,767. A node with a full or hung disk that is cut off must go on answering, and overflows it.
Its next start then changed halves, which nobody could be told. Its stand-in took that same half with higher SEQs, and cards refused every vector of the lone node.

## Options

| Option | Verdict |
|---|---|
| The stand-in lets another site answer while the old node is silent | It cannot know whether there was an overflow, so every lost host would cost a wide-area trip on each AIR, for days. |
| The lone node keeps its half without the lost slots | One restart then spoils held vectors. That was tried with `flush-first.patch`. |
| MMEs that the table knows stay on the old half, and only new ones change | It would pass the story, whose MME is known. A new MME would still collide. |
| A ring as large as the table | 16 bytes a subscriber on the memory file system at all times, for a rare fault. |
| **Spill by row, only while the ring is too small** | Chosen. It was rejected before for its memory, but it takes that only during the fault, and now stops before the host runs short. |

## What was built

Before the ring overwrites an entry that the disk may lack, the entry goes to a sparse file beside the witness, at the place of its row. So the files are bounded by 16 bytes a subscriber, however long the fault lasts.
They are deleted once the disk has caught up. An AIR that changes a slot reads two more numbers from the witness, and makes system calls only during an overflow.

- A partition's mark of what is on disk moves only once it can move into the ring. Had it moved part of the way, a row's later entry could have been dropped as flushed, and its earlier one in the spill replayed over it.
- The entry is spilled one step before it is overwritten, so that a kill between the two loses nothing.
- Release 0.8.1 does not spill, and an empty spill is also what an idle partition leaves. So a run that spills sets a bit beside its count of restarts, which 0.8.1 overwrites before it issues.

## What is left

The spill stops when less than a quarter of its file system is free. The lane must then change halves at its next start. From level 9 on it does so only once the log is in reach, or [every sibling has noted it](bugs/trusted-reboot-changes-halves-unseen.md), as after a trusted reboot.
So a node that is cut off from its own site too gives no vectors after such a restart, where it gave some that cards refused. A site of one node is not affected.

We had first argued that no rule cures this, since the node must answer in a split. Mapping the whole table from a file would keep it answering. That lost on paper: it takes 16 bytes a subscriber of the memory file system at all times, for three faults at once.
