# On a full disk, a node with many shards could not start again

**Found by** an independent tester of disks as a lead from the code, and shown when we tried the [full disk](../full-disk.md) again on real processes.

**How it showed.** A node had a tmpfs of 600 MB, which another program filled again every 10 ms. ULRs went to the other sites, and none failed. Then the site was cut off, and the node restarted three times.

| Shards | Pieces left after each restart, from 16 | Result |
|---|---|---|
| 4, before | 12, 7, 2 | Every AIR was served, but a fourth restart would have had too few. |
| 16, before | 0 | It had not begun to listen after 600 s. |
| 16, now | 16, 15, 14, from 23 | Every AIR was served. |

In each of the three runs no SQN repeated, the node served again once it had room, and the three sites were equal.

**Cause.** Each shard begins a segment at a start. That write freed a whole piece of 1 MiB, and the other program took the rest before the next shard wrote.

**Fix.** The last 16 pieces are spent 32 KiB at a time, and a log on a full disk writes 16 KiB of zeros ahead, not 256.

**Cost.** None while the disk has room. The reserve is still finite: with 16 shards and such a rival, a start takes about one piece.

**Test.** `ReserveTest.theLastPiecesAreEnoughForSeveralStartsOfManyShards`.
