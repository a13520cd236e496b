# A restore to an earlier time repeats RTRs that were answered

**Found by** an independent tester of the restore's fixes, a model, on real processes. It came in with [the renewal of RTRs](restore-forgets-cancels-and-rtrs.md), which 0.8.0 did not have.

**How it shows.** An S-CSCF is away while one subscriber gets new keys and another a new number. It returns and accepts both RTRs, and both phones register there again. The folder has all that. A restore with `--until` a time in that absence sends both RTRs again, for phones that are rightly registered.

**Cause.** `MmeRestorer` renews every RTR that was owed at the chosen time, also if the folder's end shows it as answered. A single file of that time repeats them too, but it cannot show the answer.

**Not fixed.** No fix has been tried. To renew only the RTRs of the end is not enough: a SIM that was barred at the chosen time, and registered again later, still needs its RTR.

**Test.** `RestoredCancelsTest.anEarlierTimeOwesNoRtrThatWasAnsweredBeforeTheEnd` is expected to fail.
