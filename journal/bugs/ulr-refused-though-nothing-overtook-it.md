# A ULR got 3004 as overtaken, though nothing overtook it

**Found by.** The audit. An independent tester found the cause.

**How it showed.** Four MMEs registered one phone and had their ULAs. A fifth ULR then got 3004, for 144 and 148 of 150 phones.

**Cause.** A row remembers three ULRs. If it had forgotten one since a ULR arrived, that might have been the agent's own copy, so the ULR
was refused. The arrival was placed up to 0.15 s early, because a refactoring had dropped the proposer's own, closer estimate.

**Tried.** Putting that estimate back. It is good to a tick of 10 ms, and 100 of 150 phones were still refused.

**Fix.** The estimate is back, but the rule no longer rests on it. A partition keeps the last 512 keys that its rows have pushed out
(`EarlierRequests`), so a copy is known by its key. The old rule applies only once one of those has been lost too.

**Cost.** About 40 KB of heap for each partition, by arithmetic, and a hash table update for some ULRs. Neither was measured.

**Test.** `ArrivalTrapsTest.ulrsThatWereAnsweredBeforeAnotherWasSentDoNotOvertakeIt`,
`RegistrationsTest.aUlrIsRefusedAsOvertakenOnlyOnceACopyCannotBeRuledOut`, and the planted bug `four-ulrs-overtake`.
