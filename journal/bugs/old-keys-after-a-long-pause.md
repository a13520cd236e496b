# A node that resumed from a long pause gave vectors of replaced keys

**Fixed**, unless its new links take over 3 s. It then cannot tell itself from a site that is cut off.

**Found by** a model, as an independent tester, on real processes.

**How it showed.** c's node was stopped by SIGSTOP for minutes, and SIMs were swapped and deleted meanwhile. For up to 1.6 s after it resumed, with a sound network, it answered from the old keys.
On saturated cores a pause of 4 s was enough.

**Cause.** A replica [asks for 0.64 s](old-keys-after-a-pause.md) after a pause, and then takes itself for a lone site. But a pause of over 2 s closes its links, and those of the agent inside it.
New ones took longer than that, mostly because the kernel had queued every dial of the pause, and each got a handshake before the live ones.

**Fix.** An accepted connection that its caller has already closed gets no handshake. And after a pause of over 1.5 s, a replica gives no vector for 3 s, unless it has become current.
Those 3 s are counted in the time that its thread has run, so a starved process gets longer.

On saturated cores, the tester's script got old keys after 3 of 4 pauses before the fix, and after none of 5 with it. The longest of those was 90 s.

**Cost.** A site that really is alone, or whose partition has no owner, refuses AIRs for 3 s after such a pause, where it held them for 0.64 s. At a lone site, those of the last 2 s now [wait and succeed](pause-of-a-second-at-a-lone-site.md). A caller that closes before it is accepted is no longer logged.

**Tests.** `SimSwapTrapsTest.afterALongPauseItWaitsForNewLinks` and `LinksTest.dialsThatWereGivenUpDuringAPauseGetNoHandshake` failed without the fix. `aLoneSiteAuthenticatesThreeSecondsAfterALongPause` bounds the cost.
[Another](lone-site-refuses-after-a-short-pause.md) lowered the cost. [A later fix](old-keys-on-slow-links.md) covers links that take over 3 s.
