# A damaged end of the log passed for an unfinished write

**Found by** an independent tester of disks, a model, on real processes.

**How it showed.** With c down, a and b rebooted, and the last 4 KiB of each log read as zeros. A bar, a registration and a new subscriber were gone, with no alarm and no line in a log.
Added again, the subscriber got 20 of its 20 SQNs a second time. One flipped bit in the last batch, or a missing newest segment, was as silent.

**Cause.** After a reboot nothing said how far the log had gone. An end that was lost has the same bytes as one that was never written. So both disks counted as merely rebooted, and no jump followed.

**Fix.** From level 8 on, each shard has a *receipt*: a file of 68 bytes with the number of the last synced batch. It is overwritten and synced after the batch, and before that batch counts for anything.
A log that ends earlier is damaged, and so is a folder without a sound receipt. The shard then sets its files aside, raises `DISK_DAMAGED`, and recovers as a lost disk does.
A repair first marks the receipt, so a second power cut no longer hides the damage. If a second site was recovering too, the log jumps as for a waiver, and `CHANGES_LOST` stands until the surcharge is ended.

The changes themselves stay lost if both of their copies are destroyed. So the tester's script, which demands them back, still fails.

| Option | Why not |
|---|---|
| Count every bad last frame as damage | Zeros and missing files show no bad frame, and most power cuts under load would count as lost disks. |
| Sync the receipt only now and then | The batches since then are the very ones that a power cut is likeliest to damage. |
| Sync the receipt together with the batch | A power cut between the two would look like damage. |

**The same mistake elsewhere.** Another site can show that a replica lacks what its site had stored. That marked only this one partition, though the whole shard's log is old.
The simulator showed a repeated SQN in a second partition. All of the shard's recovering replicas are now marked, once the first has been granted its generation, since one with a successor lags for a sound reason.

**Cost.** Each batch takes two syncs in a row. On the development machine, the median of a write and sync of 500 bytes was 0.05 ms, and 0.10 ms with the receipt, in three alternating runs of 300. We did not time the cluster near its capacity.
A disk's flush now counts as slow at half the time for one sync. Until an upgrade is finalized there is no receipt. From level 9 on, [a spool](../flat-store.md) does the same with one receipt for all shards.

**What is left.** A disk that takes back both the log's end and the receipt is an [old image](early-rebuild-hides-a-waiver.md).

**Tests.** `ReceiptTest`, and in `LostHistoryTest`, `soDoTwoThatHaveLostTheirEndsAndThatIsReported` and `aDiskThatOnePartitionShowsToBeOldIsOldForAll`. They failed without the fix. `StoreCrashTest` shows that no crash counts as damage, with a receipt too.
