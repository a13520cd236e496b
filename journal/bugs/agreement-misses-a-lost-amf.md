# The end of a roaming agreement misses an AMF that a restore has lost

**Found by** a tester, which was a model.

**How it showed.** After a restore, an edit that denied a partner's network left phones in service at its AMF, if the backup lacked their registrations.

**Cause.** Only an edit of the profile counted as a loss of access. And the sweep of an agreement picks rows by their MME's network, which such a phone has none of.

**Fix.** From level 10 an edit that denies a network, or changes its list of APNs, goes to the suspected AMFs like any other loss. Each is told only if it may no longer serve that subscriber.

**Test.** `AmfsTest.alsoOneThatARestoreHasLost`.
