# A waiver raised no SEQs if its site was rebuilt early

**Found by.** An independent tester of sequence numbers, on real processes.

**How it showed.** a lost its disk, c was waived, and c came back empty before a had recovered. The 40 subscribers that were lost started at SEQ 1 again, and 200 SQNs repeated.
The same happened with no waiver, when c simply came back empty too.

**Cause.** A recovery named only a waiver that was still in force, and c's new generation ended that. Two empty disks lose the same history, and nothing named that at all.

**Fix.** A waiver adds 4,096 to the count in a generation, and later generations keep that. Recoveries and walks now name the sum of those steps over all three sites, and the log jumps when it has risen.
Nothing new is stored.

**Fix for two lost disks.** A report says whether its replica is recovering too, and whether from nothing. Whichever of two recoveries ends first has had the other's report, so its entry can name both (`Overlap`).
If one was empty, the log jumps as for a waiver. It notes the generations, so the other's entry adds nothing. The target of a move does not count, since both other sites held its predecessor's log.
A walk needs one other site that has recovered, or the site that is left could repeat a lost one just before the jump.

An independent tester then repeated 40 SQNs with two damaged disks, which looked like reboots. A disk that the witness catches, or that is damaged before its last log segment, now counts like an empty one, and its lane notes that until it has recovered.

**Fix for damage across a reboot.** A third tester rebooted both machines as well, and the 40 SQNs repeated again. We had thought that the checksum caught the earlier case, but it was the witness. With none, a bad frame in the last segment
looked like a write that the power cut tore. But each batch is synced before the next is written, so a frame of a later batch behind the bad one proves damage, and `Tail` looks for one. One such disk of the two is enough.
The repair removes the evidence, so the witness keeps the verdict until the lane's note is on disk.

**What failed.**

- An empty replica that found a second site empty took a waiver's step in its own generation. An independent tester broke that twice. The target of a move is empty too, so beside one
  lost disk it waived its own site, and the old node stopped for good with a sound disk. And both empty sites could step, which a restore's jump does not pass. It was undone.
- A step by only the first of the two fails on paper: if that one stalls, the other recovers without it, and the first then sees no empty disk.
- Knowing a covered recovery by its generation alone jumped twice in the simulator, when the nodes restarted meanwhile. It now counts as covered until its own entry is in the log.
- On paper, counting all that lies behind a bad frame as damage. A power cut that writes a batch's sectors out of order leaves that too, and would have cost 2^24.
- Counting a bad last frame with no run of zeros as damage was written and taken out. A tear of a few bytes looks the same, and `StoreCrashTest` demands that no crash counts as damage.

**Cost.**

- A waiver that lost nothing and needed no recovery now adds its 2^24 too, when its site is rebuilt.
- A partition that had waivers under an earlier release may jump once more at its next recovery or walk. So does one in 4,096 recoveries of a site.
- A rebuild that meets a reboot at another site adds 2^24, though it seldom loses anything.
- A walk is refused for the moment in which no other site in reach has recovered.

**Tests.** `LostHistoryTest`: the waiver, two empty disks, an empty one beside an old image, two that the witness catches, each under stalls and restarts, and the walk. `PartitionMachineTest.recoveriesThatOverlapJumpOnceEvenAcrossASnapshotAndARestart`.
`twoLogsThatAreDamagedAcrossARebootCountAsAWaiver` and `TailTest` cover the reboot. Two old images [now get a smaller step](two-old-images-repeat-sqns.md).

**Two old images have no fix, by this proof.** Two sites boot from old images, and the third had missed what came after those. Every disk and memory is then as after a power cut at the two, at the moment of the images.
Passing what they may have committed would add 2^24 at each such power cut, and 16 of those would take idle cards out of range, where 960 reboots are promised.
A node that had stayed up and heard one of them since could tell, by [its last batch](memory-image-repeats-sqns.md). That is compared only for a disk that its witness vouches for.
Two logs that have each lost only their end looked the same, until [the receipt](damaged-log-end-passes-for-a-torn-write.md).
