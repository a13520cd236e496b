# A backup could not end behind slow links

**Found by** the developer of [the rounds](../backup-cut.md), a model, as one of their costs.

**How it showed.** While an agent needed over 0.5 s to read the changes, and any subscriber kept changing, a backup did not end, and a continuous one got no new restore point.

**Cause.** A slow round may hold half of a swap, and rows do not show whether a swap wrote them. So every slow round with a row was suspect.

**Fix.** Each replica remembers its last entry that was a step: a swap's own write, or any that puts a SIM into a swap or takes it out. Its answer says whether one followed the reader's position.
If none did anywhere, each step that the copy holds was committed before the round began. So was the step before it, which a complete round then has, however slow it is.
After a snapshot, a replica takes the entry of its first reader for a step.

**Cost.** Below level 8 every write counts as a step, since an agent of 0.8.0 does not mark its own.

**Swaps with no break** still held such a backup up. From level 8 on, a reader whose round fails only for that asks for a `SwapBreak`: for about 4 s no swap begins, and those under way end.
The rule for a whole round is unchanged, so a lost request only delays the backup. The cost is that, beside such a reader, a swap can wait up to 15 s before it begins.
Having each step name the entry that it follows would need no wait. It lost on paper: call-offs, deletions and chains would each need a case, and a reader whose answers are far apart would still not end.

**Test.** `RoundsBesideSwapsTest.aBackupEndsBehindSlowLinksWhileRowsChange`. `itAlsoEndsWhileSwapsFollowEachOther` replaced an expected failure, which had demanded a whole round at once after a single swap.
