# A faulty entry sent its cancel, and a later cancel's answer was ignored

**What happened.** The journal had it as a known flaw that an entry could send a CLR and then throw, so that after `--discard` the registered MME was cancelled. A tester, a model, then found the price of its workaround. Any time after a verdict, the answer to the partition's next cancel was ignored, and that healthy phone got 3004 for 12 s if it returned.

**Cause.** Copies left while their entry was being applied. So a replica ignored evidence on the numbers that its doubtful state had given out, and the log gave those to other copies.

**Fix.** Copies wait in an `Outbox` until the entry has returned, and a halt empties it. The ignoring is gone, but for a replica that has applied an entry which release 0.9.0 set aside. It costs a few stores for each notice, and no object. In `hss bench --cores-per-site 2 --scale 3 --duration 12s`, three alternating runs each, a request took the nodes 19.2 µs (worst 19.6), against 19.6 (19.7) before. That is no measurable cost at that rate.

**Test.** `PoisonTest.aFaultyEntrySendsNoCancelAndTheNextCancelsAnswerCounts`.
