# A stale copy said that a backup's follower was enrolled

**Found by** a model, which listed it among the known issues.

**How it showed.** In the simulator, a site was cut off and the operator ended a follower at the others. That follower's report still succeeded at the lone site. Until its next report that counted, a card could have passed what a restore from its folder covers.

**Cause.** A shortcut answered from the local copy if that knew the report.

**Fix.** The shortcut is gone, so only a current copy can call a report known.

**Cost.** One query a partition for each report, which is twice a second.

**Test.** `FarRaiseTest.aSiteThatHasMissedAFollowersEndDoesNotSayThatItIsEnrolled`.
