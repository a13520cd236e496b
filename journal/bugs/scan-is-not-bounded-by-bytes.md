# After a restore and its bars, a backup failed, and took ULRs with it

**Found by** an independent tester of the operator's tools, on real processes.

**How it showed.** With 200 MMEs yet to reconnect after a restore, 12,000 bars owed 200 cancels each. Every backup and export then failed, links between sites were closed, and other phones' ULRs got 3002 or 3004.

**Cause.** A scan's page was bounded by rows alone. Each row named every peer that it owed a notice, so a page had up to 10 MB, and a backup asked for 32 at once. A trunk is closed above 64 MiB.

**Fix.** A page ends at 256 KiB. That alone would have been wrong for two callers:

- The audit went on from the *furthest* site's next row, and read a suspect's page again from the same row. With short pages it would have passed over rows, or reported them as missing. It now reads each 1,000 rows to their end at every site.
- A list plans its scans and then makes them all at once, so it would have asked for the same bytes in more parts. A plan now ends at 512 KiB, and the HTTP page at 4 MiB.

Backups and `mend-numbers` already followed `nextRow`, and exports `next`. The simulator's last reading took only the first page, and now takes all.

**A wrong guess.** At first each owed cancel counted for its 8 bytes. No link was lost and the export worked, but on busy cores the tester's backups still failed. By reading, 32 pages then had a million cancels, which one shard must find and sort. Each now counts for 64 bytes. The script then passed, with backups of 3 to 5 s and no failed ULR, but on cores that were less busy, so the two runs do not measure that change alone.

**The same mistake elsewhere,** found by reading:

| Answer | Grew with | Now |
|---|---|---|
| The read before each row of a bulk load or a dry run | Rows under way times notices | Has no notices. Nor have the scans of a backup and an audit. |
| A restore's renewal of a cancel | Rows times the square of the MMEs | Names only the MME that was asked for |
| The MMEs of all partitions, for a backup or a Reset | Partitions times MMEs | 64 partitions at a time. It has no test of its own. |

**Cost.** `Provision.Get` has one more byte, in wire version 6. A scan encodes each row twice. A list's page can be shorter than its `limit`. A page still has at least one whole row, and each owed MME's name once, beyond its bound.

**Tests.** `LargeAnswersTest`, `LargeRowsTest` and `ComparisonTest.comparesEveryRowThoughEachPageEndsElsewhere`. All failed before the fix, but for the test of the read before a write, which needs the new field.
