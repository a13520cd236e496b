# A backup spoiled a ledger that had no last line break

**Found by** an independent tester of the operator's tools, on real processes.

**How it showed.** The ledger was saved without its last line break. The next backup exited 0 and joined its line onto the last. Every restore was then refused.

**Cause.** `Ledger.append` did not look at the file's end, and a backup never read the ledger. A byte-order mark or a blank line was refused too.
Worse, a line that was cut inside its jump, key or total still parsed, with a smaller number or none.

**Fix.** Marks, blank lines and the kind of line break do not count. A last line with no break is taken if it shows that it is whole: its total equals its surcharge or an earlier line's, or it is a backup's own line.
Any other is refused. A backup that follows it marks it `(cut short?)`, keeps its own file, warns and exits 1.

**An option that lost.** Just adding the missing break would have made a torn line look whole for good.

**Cost.** A whole last line with no break is refused if nothing vouches for it: a restore by an earlier release, or an unfinished one after a surcharge was ended. Adding the break mends it.

**What is left.** A torn line to which an editor has added a break cannot be told from a whole one. A mark at the end of new lines would not help: a line without it is an earlier release's, and must be read.

**Test.** `LedgerTest`, which cuts the last line at every byte. Three of its four first tests failed without the fix. `soIsOneToWhichAnEditorHasAddedABreak` is expected to fail.
