# The upgrade from 0.6.0 refuses ULRs and SRRs for a while

**Fixed for upgrades from 0.7.0 on,** by the [feature level](../feature-level.md). From an earlier release it stays as described here. Nothing is lost.

**Found by** the check of the upgrade, and shown again by an independent tester of the operator's tools.

**Cause.** The two releases have no wire version in common. While the second site restarts, each of the other two is alone in its release, so nothing can be committed. AIRs go on.

**What a fix needs.** This release would have to speak version 4 on every link, and write only entries that 0.6.0 applies alike until all sites are upgraded. Most of its fixes rest on the new entries.

**From a build that suspends,** the refusals last [until the third site is upgraded](upgrade-blocks-after-the-second-site.md), unless suspension was put off first. Two smaller fixes were designed for that, and dropped.

- Let this release disregard a suspension that the old one made. a and b would then commit without c, which still believes that a counts for nothing. If b is put back to its image from before the upgrade, b and c go on alone, and those changes are lost.
  Neither c nor that image can be told, so no fix without a link to c is sound under an old disk.
- Speak just enough of version 5 to count as heard. A site that takes over a minute to stop, upgrade and read its data is suspended all the same, so the step would stay.

**Test.** `LinksTest.theLastReleaseIsSpokenToUntilTheLevelHasRisen`, the simulator's upgrades, and `verify/releases/rolling.py` with the real 0.7.0.
