# A power cut that reaches one host first reports a loss that did not happen (open)

**Found by** a tester, which was a model, on real processes of 0.9.0.

**How it showed.** Beside a suspended site, one host lost power 0.5 s before the other three. All returned with whole disks. Yet `CHANGES_LOST` rose, SQNs jumped by 16.8 million, and the cluster's tokens got 401 until they were created again. That showed in 2 of 2 runs, and in none of three in which all four went at once.

**Cause,** by reading. The standby is promoted after 0.2 s, and `Tenure.promote` marks it as damaged on disk. Its `Descent` is only in memory, so after the power cut `Tenure.doubtOfSite` says `LOST`. `Recovery.overlap` takes that beside the other site's reboot for a loss. It is the cost that [an earlier fix](promotion-meets-a-reboot.md) left.

In the simulator the order of the starts matters too. With all four starting at one instant, no loss was reported, whatever the lead of the first host, from 0 to 1 s after the promotion.

**The fix to try.** Store the descent with the promotion, at a new data version, so that the copy can still pair with its original after a restart. A recovery must then also give the original time to start before it settles on a loss.

**Test.** `OpenSecondFaultsTest.norDoesOneThatReachesOneHostFirst` is expected to fail.
