# A waiver raised no SEQs if its site was rebuilt early

**Found by.** An independent tester of sequence numbers, on real processes.

**How it showed.** a lost its disk, c was waived, and c came back empty before a had recovered. The 40 subscribers that were lost started at SEQ 1 again, and 200 SQNs repeated.
The same happened with no waiver, when c simply came back empty too.

**Cause.** A recovery named only a waiver that was still in force, and c's new generation ended that. Two empty disks lose the same history, and nothing named that at all.

**Fix.** A waiver adds 4,096 to the count in a generation, and later generations keep that. Recoveries and walks now name the sum of those steps over all three sites, and the log jumps when it has risen.
Nothing new is stored.

**What failed.** An empty replica that found a second site empty also took such a step itself. That covered two empty disks, and an independent tester broke it twice. The target of a move is empty too, so beside one
lost disk it waived its own site, and the old node stopped for good with a sound disk. And both empty sites could step, which a restore's jump does not pass. It was undone: it harmed a cluster that had lost one disk,
to help one that had lost two. Left to try: no step by an invited replica, and a step by only the first of two sites.

**Cost.**

- A waiver that lost nothing and needed no recovery now adds its 2^24 too, when its site is rebuilt.
- A partition that had waivers under an earlier release may jump once more at its next recovery or walk. So does one in 4,096 recoveries of a site.

**What is left.** Open: two disks are lost, and nobody waives. A lost subscriber that is added again can then repeat its SQNs.
An old image [cannot be told from a reboot](bug-waiver-beside-a-lost-disk.md), so covering it would add 2^24 whenever a rebuild meets a reboot. Waiving the site before it is rebuilt avoids this.

**Tests.** `LostHistoryTest.aWaiverCountsThoughItsSiteIsRebuiltBeforeTheOtherHasRecovered`. `twoEmptyDisksCountAsAWaiver` and `anEmptyDiskBesideAnOldImageCountsAsAWaiver` are expected to fail.
