# The upgrade from 0.6.0 refuses ULRs and SRRs for a while

**Open.** No fix was tried.

**Found by** the check of the upgrade, and shown again by an independent tester of the operator's tools.

**Cause.** The two releases have no wire version in common. While the second site restarts, each of the other two is alone in its release, so nothing can be committed. AIRs go on.

**What a fix needs.** This release would have to speak version 4 on every link, and write only entries that 0.6.0 applies alike until all sites are upgraded. Most of its fixes rest on the new entries.

**Test.** `LinksTest.theWireVersionOfTheLastReleaseIsStillSpoken` is expected to fail. It shows the cause, since the tests have no build of 0.6.0.
