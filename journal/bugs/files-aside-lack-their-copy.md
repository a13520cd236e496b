# Files that were set aside lacked the copy that they were kept for

**Fixed.** It was in 0.8.1.

**Found by** a story that reads the files back, written for the [stricter check of waivers](../stricter-checks.md). Until then the simulator only asked whether a node had files aside.

**How it showed.** Site c alone has an acknowledged change, in a standby, and is waived by mistake. The standby wakes, sets its files aside and is copied afresh. In 12 of 12 tellings, a node that was started on those files had no such partition.

**Causes.**

- The set was made of hard links, and one led to the segment that was being written. The record that drops the partition went into that same segment, so a replay dropped it again. The bytes were there, but only a cut of the log by hand would have shown them.
- A store made one set in a run. A node that had found damage at its start, or had been through an earlier waiver, kept nothing at all of the copy that it now dropped.
- By reading: the drop could reach the disk before the links, which another thread makes. After a crash between them, the next start would delete the snapshot.

**Fix.** The next batch waits until the links are made, and begins a new segment. A store makes a new set whenever a batch has been written since the last. Partitions that are dropped in one turn share a set, and sets that are made seconds apart share nearly all their files.

**Not chosen.** The shard could put off only the drop, and let the log go on. But the record that creates the partition afresh ends the old copy too, so that would have to wait as well.

**Tests.** `WaivedCopyTest` and `AsideTest`, with the planted bugs `set-aside-gets-the-drop` and `set-aside-once-a-run`.
