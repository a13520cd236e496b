# A node that restarted soon after it was given up gave old keys

**Found by** an independent tester of the core's fixes, a model, on real processes.

**How it showed.** Beside a suspended site, a node crashed, its standby took over, and new keys were acknowledged. It started again within 10 s, with no link to its sibling and 200 ms each way on the others. One of 300 AIRs got a vector of the old keys.

**Cause.** `Downtime` made a starting node [wait for its links](old-keys-on-slow-links.md) only if it had been down for half the time of a site's suspension. A node is given up much sooner.

**Fix.** At a site of several nodes, the shorter of the two times counts.

**Cost.** Such a node that restarts in a split gives no vectors for 3 s if it was down for over 6 s, or 1.5 s with standbys. Before, that took 30 s.

**Test.** `SimSwapTrapsTest.soDoesANodeThatRestartsSoonAfterItsStandbyTookOver` failed without the fix.
