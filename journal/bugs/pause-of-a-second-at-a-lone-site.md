# At a lone site, a node's pause of about a second failed a separate agent's AIRs

**Fixed.** No answer was wrong.

**Found by** an independent tester of our fixes to keys, a model, on real processes.

**How it showed.** A site was cut off, and only its node was stopped. At 50 AIRs a second, 3 got 4181 after a pause of 1.0 s, and 12 after 1.2 s. None did after 0.6 s, or with the agent inside the node.

**Cause.** The agent runs on, so the pause counts against the call's 1.5 s. The node then [asks for 0.64 s](old-keys-after-a-pause.md) whether keys have changed, and the agent gives up first.

**Fix.** A node that answered sooner could use replaced keys, and the timers of cancels and of new links are derived from the deadline. So an AIR alone gets a lease more: if it runs out of time at a lone node that is heard, the agent asks once again.

**Cost.** The node may serve both attempts. They are for one MME, and so take no further IND.

**Tests.** `SimSwapTrapsTest.anAirOutlastsALoneNodesPauseOfOverASecond` failed before.
