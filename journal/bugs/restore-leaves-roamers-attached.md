# A restore leaves roamers where they may not be

**Found by** a tester, which was a model, on real processes.

**How it showed.** A profile lost its roaming, and the cluster was lost 2 s later. After the restore, 2,296 of 3,000 phones abroad got no CLR. And `--until` a time before an agreement had gained a network cancelled none of six phones there.

**Cause.** A backup holds no sweep, and the restore compared only a row's own plan. The cluster then stored each MME without asking whether the plan allows its network, as it does ask for the other kinds of node.

**Fix.** From level 10 it asks, and withdraws the phone if not.

**What stays.** The rest of a sweep that only changes data reaches a phone at its ULR after the Reset.

**Test.** `RestoredNetworksTest.oneThatRoamsWhereTheRestoredProfileForbidsIsCancelled`.
