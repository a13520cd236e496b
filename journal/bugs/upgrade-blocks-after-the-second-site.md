# An upgrade across wire versions stopped registration from the second site until the third

**Found by** an independent tester of the operator's tools, on real processes. **The steps are mended. The code is not.**

**How it showed.** The first site was upgraded, and a minute later the other two suspended it. Once the second was upgraded too, ULRs and SRRs were refused at all sites. The steps said to wait until it served, which it never did.

**Cause.** Such an upgrade is a split that moves from the first site to the third. Builds after 0.6.0 suspend, so it ends as [a suspended site and one survivor](two-sites-wait-for-an-operator.md).

**Remedy.** [The steps](../../CHANGELOG.md#upgrade-across-wire-versions) now put the suspension off first. The new release cannot mend it alone: the old one does the suspending. To speak both versions [was not tried](upgrade-refuses-ulrs.md).

**Test.** `SecondFaultTest.aSuspendedSiteAndOneSurvivorCannotGoOnUnlessTheOtherStaysOff` shows why they wait.

**State.** No fix of the code was built. The only sound one is to speak both versions, which is left to try.
