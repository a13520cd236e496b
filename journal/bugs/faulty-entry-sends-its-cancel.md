# A faulty entry sent its cancel, and a later cancel's answer was ignored

**What happened.** The journal had it as a known flaw that an entry could send a CLR and then throw, so that after `--discard` the registered MME was cancelled. A tester, a model, then found the price of its workaround. Any time after a verdict, the answer to the partition's next cancel was ignored, and that healthy phone got 3004 for 12 s if it returned.

**Cause.** Copies left while their entry was being applied. So a replica ignored evidence on the numbers that its doubtful state had given out, and the log gave those to other copies.

**Fix.** Copies wait in an `Outbox` until the entry has returned, and a halt empties it. The ignoring is gone, but for a replica that has applied an entry which release 0.9.0 set aside. It costs a few stores for each notice, and no object.

**Test.** `PoisonTest.aFaultyEntrySendsNoCancelAndTheNextCancelsAnswerCounts`.
