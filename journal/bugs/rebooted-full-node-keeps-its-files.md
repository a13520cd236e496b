# A full node that had rebooted kept the files of the partitions that it gave away

**Fixed.** Nothing was lost, and no answer was wrong.

**Found by** a reading of the code. It was shown in the simulator.

**Cause.** A replica that is dropped while it recovers has its shard's files [set aside](damage-deleted-the-log.md), as hard links. They are deleted only once every replica has recovered, which none does on a full disk.
So giving partitions to an added node freed no room.

**Fix.** A full node sets nothing aside for a replica whose successor already serves. What its start has set aside goes once both other sites serve each partition with its site suspended, and know of no
waiver that it does not. They then hold all that its recovery would bring, after which the files went anyway.

**The same code lost files.** A full node hears no other site, so it never learnt that it was waived. Once an added node had rebuilt its share, it dropped its replicas and deleted its sets.
It now stops and keeps its folder, as any waived node does. The comparison uses the disk's generation: the announced one is 0 after a reboot, which made every earlier waiver count.

**What failed.** Asking only whether a waiver is in force. The successor's generation ends the waiver before the site is readmitted, and the files went in that moment.

**Cost.** One more byte in the announcement of a replica, or seven after a waiver.

**Tests.** `SickSiteTest.aFullDiskThatHasRebootedKeepsNoLinkToWhatItGivesAway`, `norWhatItsStartSetAsideOnceTheOtherSitesDoWithoutIt` and `aFullNodeThatWasWaivedKeepsAllItsFiles`.
