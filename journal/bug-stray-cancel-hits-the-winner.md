# An absent MME's cancel reached the registered MME again and again (partly open)

**Found by.** An independent tester of the fix for cancels behind relays, which caused it.

**How it showed.** A proxy routed a CLR for an unknown host by its realm, and the MME there obeyed it without reading the Destination-Host. The registered MME was cancelled five times in 70 s.

**Cause.** Another host's success no longer ends the debt, which is right. But the same relay was then tried again, having no rival.

**Fix.** After another host has accepted a notice, that relay is not tried for the host until it has carried it.

**What is left.** The first copy goes astray. And a relay that has carried the host is still tried every 12 s: it is the only way that is known, and an MME that returns behind it need not say so.
Stopping there would trade a cancel that hits the wrong MME, if both peers are careless, for one that never reaches the right MME.

**Tests.** `AgentsTest.aRelayThatMisdeliversIsNoWayUntilItHasCarriedTheHost`, `RelayEvidenceTest.theShardsHearWhenAnotherHostObeysACancel`. Both use the new report, so they cannot run on the old code.
`AgentsTest.aRelayThatMisdeliversIsNoWayThoughItOnceCarriedTheHost` is expected to fail.
