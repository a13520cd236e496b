# A backup spoiled a ledger that had no last line break

**Found by** an independent tester of the operator's tools, on real processes.

**How it showed.** The ledger was saved without its last line break. The next backup exited 0 and joined its line onto the last. Every restore was then refused.

**Cause.** `Ledger.append` did not look at the file's end, and a backup never read the ledger. A byte-order mark or a blank line was refused too.
Worse, a line that was cut inside its jump, key or total still parsed, with a smaller number or none.

**Fix.** Marks, blank lines and the kind of line break do not count. A last line with no break is taken if it shows that it is whole: its total equals its surcharge or an earlier line's, or it is a backup's own line.
Any other is refused. A backup that follows it marks it `(cut short?)`, keeps its own file, warns and exits 1.

**An option that lost.** Just adding the missing break would have made a torn line look whole for good.

**Cost.** An earlier release's whole last line with no break is refused if nothing vouches for it: a restore by an earlier release, or an unfinished one after a surcharge was ended. Adding the break mends it.

**A torn line to which an editor had added a break** could not be told from a whole one. A checksum at the end alone would not help: a line without it is an earlier release's, and must be read.
So the start of a new line must announce it.

| Option | Verdict |
|---|---|
| The checksum as the first word | 0.7.0 cannot parse the line, so after one backup a rollback could not restore. |
| The same, only once the cluster is finalized | Two forms to write. A rehearsal founds a finalized cluster, and would still spoil the ledger for 0.7.0. |
| The checksum in the nanoseconds of the time | The rule compares times within a second. |
| A leading blank, which 0.7.0 strips | So do editors. |
| The time ends in `+00:00` in place of `Z`, and the checksum is a seventh word | Chosen. `Instant.parse` takes both, and every release passes over further words. A cut inside the time leaves no time. |

**Lines that 0.7.0 or an earlier release wrote** have no checksum. Such a restore counts as whole if the line of its end has the same surcharge. Otherwise the next restore needs `--extra-jump`, which costs a question after an interrupted restore by 0.7.0 (`soIsSuchALineOf070UntilTheOperatorDecides`). Release 0.7.0 takes a new last line without its break for a torn one, until the break is added.

**Test.** `LedgerTest`, which cuts the last line at every byte. Three of its four first tests failed without the fix. `soIsOneToWhichAnEditorHasAddedABreak` failed without the checksum, and `soIsAnyChangedCharacter` came with it.
