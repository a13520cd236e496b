# A restore did not pass all that an earlier restore had issued

**Found by.** An independent tester of sequence numbers, on real processes, after the [chain of restores](chain-of-restores-doubles-the-jump.md) was fixed.

**How it showed.** In two ways.

- The lost cluster's disks came back after a restore, and a backup of them was restored. Its jump left the first restore out, and 2,936 SQNs repeated.
- The surcharge was ended between two backups, and both were restored in turn. A subscriber that was added after each got 2,080 SQNs twice.

**Cause.** The ledger had only times and jumps. So a backup was taken to hold every restore that had ended before it, whichever cluster it was of. And backups were compared
by their rows, though a new subscriber starts at the surcharge.

**Fix.** The ledger has the surcharge that each restore leaves, and its total, which is never ended. Each restore's total lies a step above all before it, so a backup with a lower total
does not hold that restore, however late it was taken. The jump then passes that restore's rows, its surcharge and its total.

**What failed.** On paper, telling clusters by their master key: after a change of keys, a restore of years ago would count with all the seconds since.
And raising only the new surcharge: a subscriber that was added after the end of the surcharge is low in the later backup, and was high after the restore of the earlier one.

**Cost.** A rehearsal that is written to the real ledger now counts in the next real restore, with 64 SEQs for each second since. The manual says to rehearse with a copy. A plain chain costs one step a link, as before.

**Two more gaps,** both found by reading the rule.

- A restore by an earlier release has no total, so a later backup of the lost cluster still left it out. Now a backup also lacks a restore if its master key is in the ledger before that
  restore, which went to another key. A change of keys in the restored cluster gives a key that is new to the ledger, and so costs nothing.
- The rule took a backup's surcharge to be in all its rows. After an `--overwrite`, a row that was written while the surcharge was ended lacks it, and so do the partitions that a waiver did not touch.
  Written again after the restore of an older backup, such a row got all of it. Now the restore of another backup counts with its whole surcharge. If the cluster already had one, going from one backup
  to another costs that much more. Lifting the other rows at an overwrite failed on paper: their growth since the backup would count twice, and pass what the ledger says.

**The lost cluster under a new key.** An earlier proof here said that the rows may hold any SEQ in both histories. They cannot: a restore lifts each row above its jump, and deleted rows stay in backups.
So a backup whose SEQs all lie below the jump of an earlier release's restore now counts as lacking it. If that restore stored no row, the next one jumps further than it needs to.

**Tests.** `RestoreHistoryTest`: each case, the chain, and 40,000 random histories with branches, overwrites, new subscribers and ended surcharges. Both gaps' tests failed without the fix,
as did `theLostClusterIsKnownUnderANewKey`.

**The last case has no right jump, by this proof.** An earlier release restored a backup of key 1 into key 2, and a later backup has key 3. Either cluster may have changed to that key, and both histories leave the
same ledger. Those releases put no mark of descent on a cluster, and one row above the jump fits both: the restored cluster may have had only that row, and added the others since. If the restored one changed, counting the restore and the time since takes every card out of range after 37 days.
If the lost one did, leaving it out can repeat SQNs. One of the two histories gets wrong vectors under any rule.

**So the restore asks.** The proof assumed that the program must choose. A ledger with a restore that has no total is now refused without `--extra-jump`, and the refusal names the sum of those jumps.
`withAHighSqnTooOnlyTheOperatorKnowsItAndIsAsked` follows that advice, and repeats no SQN. It replaces the test that was expected to fail.

Deleting the two signs of a lost cluster, its key and its low rows, would have saved 25 lines. They stay, since 0.7.0's manual has scripts give `--extra-jump 0` for another reason, and those would have begun to repeat SQNs.
