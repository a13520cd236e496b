# A node that reboots at a lone site gives no vectors

**A limit.** Two attempts have failed.

**Found by** the author of the recovery, and shown on real processes by a reader of the code.

**Cause.** A reboot takes the witness, so the disk may be an old one, and only the other sites can say which SEQs are free. Serving anyway could repeat an SQN.

**Tried.** First [the seal](../seal.md). Then a witness that outlasts the reboot, as on a second disk. The simulator needs no change of the product for that: we kept the witness with the files.
The lone node then gave vectors. But a snapshot of the machine has both disks, and after a boot from one, all 12 tellings repeated an SQN. A counter that no snapshot has must be on another machine, which is the seal.

**Test.** `UnservedTest.aLoneSiteCannotTellARebootFromAnOldDiskAndRepeatsNoSqn` shows the safe behaviour.
