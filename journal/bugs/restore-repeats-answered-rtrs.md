# A restore to an earlier time repeats RTRs that were answered

**Found by** an independent tester of the restore's fixes, a model, on real processes. It came in with [the renewal of RTRs](restore-forgets-cancels-and-rtrs.md), which 0.8.0 did not have.

**How it shows.** An S-CSCF is away while one subscriber gets new keys and another a new number. It returns and accepts both RTRs, and both phones register there again. The folder has all that. A restore with `--until` a time in that absence sends both RTRs again, for phones that are rightly registered.

**Cause.** `MmeRestorer` renews every RTR that was owed at the chosen time, also if the folder's end shows it as answered. A single file of that time repeats them too, but it cannot show the answer.

It did the same with cut-offs. It also put each S-CSCF back as of the chosen time, and sent no RTR for a SIM that had registered later, and that the restore barred or deleted.

**Fix.** Peers do not go back in time. `PeerRestorer`, as it is now called, takes the debts and the S-CSCFs from the folder's end. `ImsLosses` compares each restored row with its last one, as `ServiceLosses` does for MMEs, and owes the RTR, PPR or PNR that a write of that change would.

**Rejected.** To renew only the RTRs of the end is not enough: a SIM that was barred at the chosen time, and registered again later, still needs its RTR.

**Cost.** Two more passes with `--until`, and memory for each subscriber with an S-CSCF or a document. A subscriber's documents are compared as a whole, so a server can get a PNR for one that is unchanged.

**What stays.** A single file cannot show an answer, which is among the limits. Subscriptions are as of the chosen time, and a server that subscribed later is not told that this has ended.

**Test.** `RestoredCancelsTest.anEarlierTimeOwesNoRtrThatWasAnsweredBeforeTheEnd` was expected to fail. `norACutOffThatWasConfirmedByThen` and `ImsLossesTest` are new.
