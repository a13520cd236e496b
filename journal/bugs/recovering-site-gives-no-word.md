# A site that returned during a halt left the partition waiting

**What happened.** A tester, a model, tried the new [proof before a verdict](../proof-before-a-verdict.md). A site was dead before a faulty entry, and came back from a reboot while the others were halted at it. All three were then live, and the partition waited for a new release.

**Cause.** Once it was back, the others sent it the entry. It could not give its word, since it took all that was in their logs for something that its former process might have applied.

**Fix.** From level 10 on, a peer's report to a recovery says how many of its last entries have never passed between the two sites. With both reports, those do not count.

**Test.** `PoisonTest.orIfTheDeadOneRecoversBeforeTheirWords`.

**Still open.** A later tester, a model, halted one of four partitions in this way in 3 of 5 runs after a wipe, and 1 of 2 after a reboot. By reading, `Embargo.lastShared` counts the entries that the new, recovering process was sent as shared with the former one.
