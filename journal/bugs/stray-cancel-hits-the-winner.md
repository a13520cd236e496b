# An absent MME's cancel reached the registered MME again and again

**Found by.** An independent tester of the fix for cancels behind relays, which caused it.

**How it showed.** A proxy routed a CLR for an unknown host by its realm, and the MME there obeyed it without reading the Destination-Host. The registered MME was cancelled five times in 70 s.

**Cause.** Another host's success no longer ends the debt, which is right. But the same relay was then tried again, having no rival.

**Fix.** After another host has accepted a notice, that relay is not tried for the host until it has carried it.

A relay that had carried the host was still tried every 12 s: it is the only way that is known, and an MME that returns behind it need not say so. So the nodes now hear which host obeyed.
While that is the phone's present MME, the relay gets a CLR for an IMSI of no network in place of the cancel, every 4 s. Once the right MME answers one, the cancel follows.

**Rejected on paper.** Holding back every cancel after any stray answer. A relay that answers in its own name does deliver, and its MMEs would never have heard of a bar.

**Cost.** Those probes, at most one a second from each shard for each kind of cancel.

**Tests.** `AgentsTest.aRelayThatMisdeliversIsNoWayUntilItHasCarriedTheHost`, `RelayEvidenceTest.theShardsHearWhenAnotherHostObeysACancel`. Both use the new report, so they cannot run on the old code.
`EvidenceTrapsTest.aRelayThatGaveACancelToTheWinnerGetsItAgainOnlyOnceItReachesItsMme` replaces a test that was expected to fail, which asked for no way at all, and so for a cancel that never comes.

**A limit.** The first copy goes astray, and so may one after the relay has reconnected. It takes a relay that ignores the Destination-Host and an MME that does too. No fix was tried, and none is possible:
a relay can lose its host between any probe and the cancel behind it, and only the answer shows where a request went. None is left to try.
