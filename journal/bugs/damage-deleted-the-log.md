# A start deleted a damaged file, and the sound log behind it

**Found by** a reading of the journal, and shown on real processes by an independent tester of disks.

**How it showed.** One flipped bit in the first segment made a start delete the two sound segments behind it, while no other site ran. They held changes that only one other disk had.

**Cause.** The store took damage for a lost disk, which the other sites make good. It deleted before any of them had. Three more places did the same:

- After a reboot, a bad frame in the last segment was taken for a torn write, and what followed it went with the next truncation.
- A partition whose records did not join on lost its snapshot.
- So did a replica on an old or rebooted disk that met a successor. It had never checked who else held its log.

**Fix.** In all four cases the store first gives every segment and snapshot a second name, `aside-<n>-…`. A file is of no use without the others, so it takes them all. They are hard links, so this needs no room and no time, even on a full disk.
They count when a master key is to be retired. A node deletes them only when it needs their room or their key is changed, and only once all its replicas have recovered with no site waived.

**Cost.** As the log moves on, a set comes to hold one more copy of the shard's files. The data folder's file system must have hard links. No command reads a set: someone has to mend the damage and rename the files.

**Tests.** `AsideTest` mends the bit, and reads everything back from the set. `OldFilesTest` has the dropped replica, and the rules for deleting.
