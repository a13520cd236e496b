# A backup from the last site

**The problem.** An independent tester, a model, lost two sites for good. The third held the only copy, and `hss backup` got 503, since every page is confirmed by two sites.
The way back begins with a waiver, which is when one most wants a backup.

**Reading the copy.** Scans already had a local form. The reads of profiles, MMEs and the surcharge got one too, as an added field. A new request would have needed level 7,
and a last site cannot be finalized.

## Can a restore of it repeat an SQN?

Each row holds a SEQ above its partition's ceiling, as this site knows it. No lane passes the ceiling, so the row covers everything up to the moment at which the site was last current, and all that the site issued alone since.
But the other two may have served for weeks after that, and agreed on higher epochs. A restore allows 64 SEQs for each second of the backup's age, and would have counted from the wrong day.

| Option | Verdict |
|---|---|
| Date it now, and warn | The jump's assumption is broken without anyone having chosen that |
| Always ask for the time of the cut | One more thing to get wrong in an outage, though the nodes know it |
| Add a fixed jump | No figure is right |
| Keep the time on disk | A new record in the format, and a wall clock in the replica, for one rare case |
| **Date it when its stalest partition was last current** | The key lease already keeps that time. The restore, its rule and the file's format stay as they are |

The time is in memory, so a node that has restarted since does not have it. The backup is then refused until `--age` is given.

**The ledger's line gets the same date.** A backup is taken to hold each restore that ended before its line's time. A site that was cut off in the middle of `restore --overwrite` has the new surcharge and only some rows,
so the true time would have hidden that restore's jump. The early date has a cost of its own, if some partitions were current for longer than others: a later restore of another backup allows for
no growth in them between the two times. That matters only to a SEQ that rose at the assumed rate throughout.

**Not built.** A replica that is recovering serves no read, so a last site that has rebooted cannot be backed up until a waiver has let it recover.

**Test.** `LastSiteTest`, on real processes, cuts a site off, kills the others, and checks the date, the refusal after a restart, the jump, and a restore.
