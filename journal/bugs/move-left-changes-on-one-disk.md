# A site's loss during a move left acknowledged changes on one disk

**Found by** an independent tester of disks, on real processes.

**How it showed.** Site b was killed or frozen while site a gained a node. Up to 6 partitions had no owner until b returned. When c then lost its disk, up to 13 acknowledged
registrations were gone, with no alarm.

**Cause.** The old replica went on acknowledging entries after it had released the partition, so the owner committed them with it alone. The new replica's generation then fenced it, and it deleted its
copy. The new replica needed a word from both other sites, and waited.

**Fix.** Two parts, both in [the architecture](../../docs/development/internals.md#moves).

- The old replica's log stands still before the release, until both other sites have said that they hold all of it (`Departure`). It stays so after a restart, until its own site shows that no successor began.
- Once its disk has dropped the replica, it sends its successor a `Bequest`, which stands in for one silent site.

**Designs that were dropped** before they were written.

- The owner's `everywhereIndex` as the proof: it leaves out a silent site.
- The ballot inside the release. A release is repeated, and the old replica can restart, so two processes could have voted for one site. After the drop is on disk, the bequest exists once.
- Dropping before the release. A crash between the two would lose the table of INDs.

**Cost.** Each partition's move takes one more round trip. If a site dies just as the log stands still, the partition waits until that is noticed. If the new node dies after the release, the old replica stays out
until that node is back or leaves the cluster file, so the partition has two copies, as with any dead node. If the old node also dies between the release and its drop, there is no bequest, and a lost site is waited for as after a reboot.

**Test.** `MoveTrapsTest`. Five of its six cases failed before the fix: four with no owner, and one with a lost registration.
