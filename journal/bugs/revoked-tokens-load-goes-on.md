# A revoked token's load wrote on, and its check read on

**Found by** an independent tester of provisioning, a model.

**How it showed.** Of 50,000 rows, 27,506 were written over 2 s after the revocation's answer. A check that sent its rows 45 s late was answered.

**Cause.** The token was checked again in four places, each added by hand. A load checked as it parsed a line, up to 60,000 rows ahead of its writes. The check did not at all.

**Fix.** Each request has a `Permit`. `Caller`, through which changes pass, confirms it on the reactor's thread just before each attempt of a write, and the readers of bodies do after each wait.
A check counts from when it began, so that a pause inside it extends nothing.

**What lost.** Making the token part of `Caller.isWaiting`, which cannot wait: a lease that had just run out would have failed the write of a valid token.

**Cost.** One reading of the clock for each row; not measured.

**Test.** `RightsTest.aRevocationStopsTheRowsThatALoadHasAlreadyRead` and `aCheckReadsNothingForRowsThatComeAfterARevocation` failed without the fix.
