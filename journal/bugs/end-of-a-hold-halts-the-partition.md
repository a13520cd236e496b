# The end of a hold halted a partition for good

**What happened.** A tester, a model, had an SMS centre report a phone absent, and then made its entries throw. It was set aside. When the hold on its texts ended 70 s later, sixteen further verdicts were spent, and then every ULR of the partition got 3004.

**Cause.** Holds end inside a `Settle` entry, which names nobody. It was passed over, and the next one came to the same hold.

**Fix.** A hold of a subscriber that is set aside begins anew, and an update that its MME will not take stays owed. If the subscriber is not set aside yet, nothing names it, so the partition's holds rest after one verdict, as sweeps do.

**Cost.** Until that is resumed, the partition's absent phones get texts again only when their MME reports them. An entry for each hold would name the culprit, but changes the usual path for a rare case.

**Test.** `PoisonTest.theEndOfAHoldSpendsOneVerdictAtMost`.
