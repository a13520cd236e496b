# Behind a relay, an agent forgot which MMEs mark their attaches

**Found by** an independent tester of the [fix for a replaced SIM that moves](reset-comes-before-a-cancel.md), on real processes. It was never released.

**How it showed.** 30 MMEs behind one relay had each set the Initial-Attach flag. A replaced SIM then moved to each without it, and all 30 were registered.

**Cause.** The mark was kept in the connection's cache of decoded names, which starts empty again each time that it grows. One MME never made it grow.

**Fix.** The connection keeps a set of those hosts, up to 4,096.

**Cost.** One look-up for each ULR.

**Test.** `BehindRelaysTest.eachOfManyMmesIsKnownToMarkItsAttaches`, which failed without the fix.
