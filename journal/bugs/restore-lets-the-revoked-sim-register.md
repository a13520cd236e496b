# A restore that takes keys back does not wait for the AMF

**Found by** a tester, which was a model, on real processes.

**How it showed.** `--until` went back to before a thief's keys. The thief's ULR at another MME got 3004, and its registration at another AMF got 201.

**Cause.** `NodeLosses` owed a plain withdrawal where `ServiceLosses` owes that of an old SIM.

**Fix.** It owes the latter, also to each AMF that had yet to hear of a move.

**Test.** `ImsLossesTest.everyRegistrationWaitsForTheAmfOfASimWhoseKeysGoBack`.
