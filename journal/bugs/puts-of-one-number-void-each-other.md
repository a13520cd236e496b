# Two PUTs of one number voided each other

**Found by:** The project's [full audit](full-audit-exits-1.md).

**How it showed:** Two PUTs claimed one number at two sites, 12 ms apart, and neither had an answer in 3 s.

**Cause:** A put takes a claim over by voiding its rival's put. If a put takes longer than a read, a claim and that voiding, each does so in turn. We did not trace the audit's own case. On real processes, the slowest of 120 such races took 0.5 s, and 1.7 s if each put also claimed three addresses.

**Fix:** A single write that has been voided waits 0.55 s before it takes a claim over.

**Test:** `ProvisioningTest.oneOfTwoSlowPutsOfANumberWinsSoon` failed without the fix, but only where the second put begins later than the first. Puts that begin together always ended, which misled our earlier search.

**A second round:** At first it paused before every later takeover too. The claim that it had read was then stale, so it starved while the number kept changing hands. The audit's upgrade had 8 such PUTs with no answer in 3 s. It now pauses once for each voided attempt, and `aVoidedPutPausesOnlyOnceThoughTheNumberKeepsChangingHands` failed before that.

**Cost:** That loser's 409 comes 0.55 s later.
