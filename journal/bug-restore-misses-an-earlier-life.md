# A restore did not pass all that an earlier restore had issued

**Found by.** An independent tester of sequence numbers, on real processes, after the [chain of restores](bug-chain-of-restores-doubles-the-jump.md) was fixed.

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

**What is left.** Both points are from reading the rule. A test that is expected to fail shows the first, and none the second.

- A restore by an earlier release has no total in the ledger. A backup of the lost cluster that is taken over an hour later still leaves it out.
- The rule takes a backup's surcharge to be in all its rows. After an `--overwrite`, a row that was written while the surcharge was ended lacks it. If that write had an `sqn` above the surcharge,
  is repeated after a restore of a backup from before the end, and the later backup is then restored, the jump can fall short for that row.

**Test.** `RestoreHistoryTest`: both cases, the chain, and 20,000 random histories with branches, new subscribers and ended surcharges.
