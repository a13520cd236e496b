# A rebuild discarded the copy that had just been handed over

**Found by** the simulator's new comparison of logs, in one of 600 seeds that lose nodes. **Fixed.**

**How it showed.** Beside a dead site, a node dropped its replica at the end of a hand-over, and was cut off before it could say so. Its sibling gave it up, and began an empty replica in place of the dormant copy. The data was then at one site.

**Cause.** A rebuild promoted a standby, but not an heir, which wakes only once every sibling has answered.

**Fix.** It promotes either. That costs nothing.

**Test.** `GivenUpNodeTest.anHeirIsKeptIfItsSenderIsGivenUpInTheLastInstantOfAHandOver`.
