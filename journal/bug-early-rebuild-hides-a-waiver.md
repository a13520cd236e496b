# A waiver raised no SEQs if its site was rebuilt early

**Found by.** An independent tester of sequence numbers, on real processes.

**How it showed.** a lost its disk, c was waived, and c came back empty before a had recovered. The 40 subscribers that were lost started at SEQ 1 again, and 200 SQNs repeated.
The same happened with no waiver, when c simply came back empty too.

**Cause.** A recovery named only a waiver that was still in force, and c's new generation ended that. Two empty disks lose the same history, and nothing named that at all.

**Fix.** A waiver adds 4,096 to the count in a generation, and later generations keep that. Recoveries and walks now name the sum of those steps over all three sites, and the log jumps when it has risen.
Nothing new is stored. An empty replica that finds a second site empty, and the third not, takes such a step itself before it votes. It asks twice first, since an empty log is normal during a founding.

**Cost.**

- A waiver that lost nothing and needed no recovery now adds its 2^24 too, when its site is rebuilt.
- Two empty disks add 2^24 even if the third site had everything. An old disk of the site that took the step then stops as waived, and keeps its data.
- A partition that had waivers under an earlier release may jump once more at its next recovery or walk. So does one in 4,096 recoveries of a site.

**What is left.** Open, and not tried: two disks are lost with no waiver, and one of them does not look empty, because it is an old image or had begun to copy. A lost subscriber that is added again can then repeat its SQNs.
An old image [cannot be told from a reboot](bug-waiver-beside-a-lost-disk.md), so covering it would add 2^24 whenever a rebuild meets a reboot. Waiving the site before it is rebuilt avoids this.

**Tests.** `LostHistoryTest.aWaiverCountsThoughItsSiteIsRebuiltBeforeTheOtherHasRecovered` and `twoEmptyDisksCountAsAWaiver`. `anEmptyDiskBesideAnOldImageCountsAsAWaiver` is expected to fail.
