# A suspended site authenticated deleted SIMs beside a survivor that had rebooted

**Fixed**, at a cost in availability.

**Found by** a model, as an independent tester, on real processes.

**How it showed.** c was down until it was suspended, and SIMs were swapped and deleted. b died, a rebooted, and c returned. Every AIR for those SIMs got vectors of the old keys, from c, which reached a.

**Cause.** A replica [leaves its AIRs to a site with later keys](bug-suspended-site-uses-old-keys.md), but counted only a site that could serve them. a was recovering, and waited for b.

**Fix.** It counts a recovering site too. What that one has applied was committed, even if its disk is old.

**Cost.** Until b returns or is waived, nobody authenticates in a partition in which c has missed a change of keys. c knows only that it has missed one, and not whose.
After a long absence that can be every partition. It takes three faults, and RECOVERY_BLOCKED is raised.

**Test.** `SimSwapTrapsTest.besideASurvivorThatHasRebootedItServesOnlyIfItMissedNoKeys`. Its case with a missed deletion failed without the fix.
