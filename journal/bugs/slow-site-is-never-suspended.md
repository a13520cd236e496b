# A site on very slow links is never suspended (open)

**Found by** a tester, which was a model, on real processes of 0.9.0.

**How it showed.** Both links of one site got a round trip of 1.4 to 3 s. `hss status` called it unreachable, but it was never suspended, and `hss site suspend` exited 1.
At the two healthy sites, 12 of 12 changes of keys failed for 100 s, in each of three runs. A reboot at one of them then stopped every registration, with `RECOVERY_BLOCKED`, in 3 of 4 tries. With the links cut altogether, all of this works after a minute.

**Cause,** by reading. `Silence.onMessage` takes any message but an `Ask` for a sign that the site can store, such as the lone site's canvassing. `Neighbours.isDisabled` excuses only a site whose link is good. So the site is too slow to store anything, and never silent.

**The fix to try.** Let a message renew `ableNanos` only if it came over a link that counts as usable, directly or through the third site. It must be tried beside links that are all slow, where nobody may be suspended.

**Test.** `OpenSecondFaultsTest.soIsOneWhoseLinksAreTooSlowToUse` is expected to fail.
