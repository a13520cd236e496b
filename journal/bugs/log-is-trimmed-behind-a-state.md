# A returning site was sent the same state again and again

**Found by** a tester, which was a model, on real processes behind links of 65 Mbit/s.

**How it showed.** Two partitions of 2 million had 7,400 ULRs a second each. A site was away for 20 s, and then served nothing for minutes. Each state arrived whole after 45 s, and was sent again. The manual promised 90 s for both.

**Cause.** An owner kept at most 262,144 entries, also those that had to follow a state which it was still sending. That is 35 s at this rate.

| Option | Verdict |
|---|---|
| A higher bound | It fails on the next slower link, and every partition could fill it at once. |
| Send the entries beside the state | The follower would have to store entries that it cannot yet apply or acknowledge. That is a new record on disk and a new step of the log. |
| Read them back from the write-ahead log | All of a shard's partitions share it, and checkpoints cut it by their own rule. |
| **Keep as many bytes of entries as have been sent of the state** | Chosen. They outgrow that only on a link that is slower than the changes, where no catch-up could end. |

**Fix.** `CatchUp` holds that allowance from the first chunk until the follower has the entries. While one such log is longer than the old bound, its receiver gets no further state from that shard.
An owner whose log leaves a follower behind although it is in touch says so, and `REPLICATION_LAG` then reads "cannot catch up".

A second tester, also a model, then found the site still outrun beside an import on 30 Mbit/s, and the healthy sites without an owner as each state ended. A whole window of entries, about 3 MB, went out at once.
We infer that the link became late, that the entries turned to the third site and held up its heartbeats, and that the next term had kept no log. So `CatchUp` now paces those entries by their round trip. In one run each, that case went from two states and no end in 110 s to one state in 73 s, with no alarm for a lost owner.

**Cost.** Memory off the heap: what changes during one transfer, and the size of four states for each shard and receiver at the very worst. A log used to keep such memory until its replica ended, and now gives it back after 20 s.
Our first version left out entries of over 1 KiB, which could not leave the heap. Now they can.

**Tests.** `TransferTest.theEntriesBehindAStateFillALinkAndLeaveItsQueueShort`, `TransferTest.oneStateIsEnoughOnALinkThatIsFasterThanTheChanges` and `onASlowerOneTheOwnerKeepsNoMoreThanTheStateAndSaysSo`. In the simulator, `CopiesUnderLoadTest` catches the planted bug `log-is-trimmed-behind-a-state`.

**Measured,** in one run of the same case on eight cores of a busy machine: the site installed two states, and served both partitions 143 s after its start, of which about 20 went to the start itself. It took in 819 MB, and 194 requests failed, those of the kill included. With the pacing it was 124 s, 760 MB and 23.
