# Two copies of a ledger, joined, hid a restore

**Fixed.** It was never released.

**Found by** an independent tester of the [fix for a ledger's last line](bug-ledger-without-a-last-line-break.md), a model, on real processes.

**How it showed.** Monday's backup was restored with an off-site copy of the ledger. Tuesday's backup and ledger then turned up, and the two ledgers were joined with `cat`.
The restore of Tuesday's backup exited 0, and all 1,000 SQNs that it then issued had been issued before.

**Cause.** That fix passed over the heading wherever it stood, where a second one had been refused by chance. Monday's line then came twice, and the second read as the end of a restore that Tuesday's backup held.

**Fix.** A line that repeats an earlier one is refused, with the way to merge. Refusing the second heading alone would have left the same fault to an operator who deletes that heading.

**Test.** `LedgerTest.joinedCopiesAreRefusedUntilEachLineStandsOnce` failed without the fix.
