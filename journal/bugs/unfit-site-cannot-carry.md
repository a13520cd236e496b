# A drained, far or odd site could not carry a partition

**What happened.** A tester, a model, had two sites throw on an entry that the third could apply. If that one was drained, the two stayed halted, and once it was stopped as planned nobody in the partition could attach. If it was the odd one out, SRRs and most ULRs got 3004.

**Cause.** Only an owner that serves gives its state, and such a site never offered to own. An odd one never counted as serving.

**Fix.** Those three reasons yield when no other site serves, and the site has got further than the owner. An odd site then serves, but nobody takes its state, which would hide the damage for good. The others wait for a release without the bug, or for its waiver.

**Tests.** `PoisonTest.aDrainedSiteThatAloneCanApplyItGivesItsState` and `DifferingReplicasTest.anOddOneThatAloneCanApplyAnEntry…`. No test has a far site.
