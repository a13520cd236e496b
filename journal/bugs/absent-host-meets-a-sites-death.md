# A host that is off for over a minute as a site dies waits for a waiver (open)

**Found by** a tester, which was a model, on real processes.

**How it showed.** One of a site's two hosts was off for 70 s, and another site died 4 s before it returned with its whole disk. Half of the attaches then failed until an operator waived the dead site, also with `trustDisks`.

**Cause.** A site is suspended for a partition after 60 s, but while three sites live a node is given up only after 300 s. So the host's partitions go on without its site, although their standbys are ready. A suspended replica that has rebooted cannot recover from the one site that is left, [even on a trusted disk](../trusted-disks.md#what-it-does-not-cover).

**The fix to try.** Promote a standby before its site would be suspended. Its site then has a recovered replica when the other dies. A shorter absence without `trustDisks` would still wait.

**Test.** `OpenSecondFaultsTest.soDoesOneThatIsOffForLongerThanASiteMayBe` is expected to fail. It has trusted disks, and a suspension after 6 s.
