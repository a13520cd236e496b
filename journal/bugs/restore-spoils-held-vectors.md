# After a restore, one other MME spoiled held vectors

**Found by** a tester, which was a model, on real processes.

**How it showed.** An MME held a vector for each of 20 phones, and the cluster was restored from its backup. One other MME then got the same IND, and cards refused all 20.

**Cause.** A backup has no table of INDs, and the new lanes gave them in the order in which the lost ones had begun.

**Fix.** From level 10 on, a subscriber that is new to a partition while a surcharge is in force has all its INDs counted as given, as one from [a grave](graves-forget.md) has. The lanes then come last to those that are given first.

**Left.** That keeps a vector while four other MMEs fetch in all, before the restore and after it. It keeps none if the lost lane gave its INDs from the other end, as after a lost disk or an earlier restore.
The whole promise needs the table in the backup. Nearly every AIR of a storm changes it, so a continuous backup would have to follow the AIRs too. We did not build that.

**Test.** `HeldVectorTrapsTest.aRestoredSubscriberGetsThatIndLast`, and the planted bug `restore-gives-the-same-inds`.
