# Two copies of a ledger, joined, hid a restore

**Fixed.** It was never released.

**Found by** an independent tester of the [fix for a ledger's last line](ledger-without-a-last-line-break.md), a model, on real processes.

**How it showed.** Monday's backup was restored with an off-site copy of the ledger. Tuesday's backup and ledger then turned up, and the two ledgers were joined with `cat`.
The restore of Tuesday's backup exited 0, and all 1,000 SQNs that it then issued had been issued before.

**Cause.** That fix passed over the heading wherever it stood, where a second one had been refused by chance. Monday's line then came twice, and the second read as the end of a restore that Tuesday's backup held.

**Fix.** A second heading is refused, with the way to merge. So is a line that repeats an earlier one, and a backup's own line below another of that backup, since an operator may just delete the heading.

**What failed.** The first fix refused only repeated lines. The next tester joined a ledger that a restore had begun, which shares no line with the old one, and SQNs repeated again.
Two restores that began in one second also wrote the same line twice, and the ledger was then refused. A line that equals the one above it now counts once.

**Test.** `LedgerTest.joinedCopiesAreRefusedUntilEachLineStandsOnce` failed without the fix. The two tests below it failed with the first one.
