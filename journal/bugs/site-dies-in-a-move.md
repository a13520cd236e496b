# A move never ended if a site died in it

**Found by** an independent tester of healing, a model, on real processes. **Fixed.**

**How it showed.** c died while a node of a was being removed. Long after the suspension, that node still had most of its partitions. After its restart, four of them served nothing.

**Cause.** Only the shard on which a partition was placed ended its move. The move needed both other sites, and a hand-over refused a partition that was moving.

**Fix.** The holder calls off a move that has lacked a site for 1.5 s, as it does when the cluster file is changed back. It renames its generation first, so a release that is on its way no longer counts.
That roll call needed both sites too. It now ends without a suspended one, and passes any generation that the target may have been granted there.

**Cost.** A move on links that fail for 1.5 s begins again.

**Test.** `StuckHealingTest.aMoveEndsThoughASiteDiesInIt`.
