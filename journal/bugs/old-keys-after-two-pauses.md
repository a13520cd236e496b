# Two short pauses of one node gave vectors of replaced keys

**Fixed.**

**Found by** a model, as an independent tester, on real processes.

**How it showed.** c was stopped for 0.9 s while SIMs were swapped and deleted. It ran for 40 ms, and was stopped for another 0.7 s. Then 11 of 48 AIRs got the old keys, or 18 with a separate agent.

**Cause.** After a pause, an AIR [waits one lease](old-keys-after-a-pause.md) for the others' word, and is then served as at a lone site. The second pause used that lease up.

**Fix.** The wait begins again if the node was paused during it. An AIR whose time has run out is declined. The tester's script then got old keys for none of 48.

**Cost.** A lone node that keeps stalling for over 0.2 s, with no 0.64 s between the stalls, refuses AIRs. It cannot tell that from a node that has yet to hear the others.

**Test.** `SimSwapTrapsTest.aSecondPauseDoesNotUseUpItsTimeToAsk` failed before. `aLoneSiteThatStallsTwiceAuthenticates` bounds the cost, which [a later fix](lone-site-refuses-after-a-short-pause.md) lowered.
