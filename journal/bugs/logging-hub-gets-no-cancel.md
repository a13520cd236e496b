# A hub whose screening only logs got no CLR after it reconnected, and 5003 for a ULR

**Found by** an independent tester of the border's fixes, a model. No release had it.

**How it showed.** An MME with no network in its name got no CLR behind such a hub until it spoke again. If a relay of ours had once carried it, its ULRs got 5003.

**Cause.** A fix made such a hub count as a partner. One test decided both whose a name is, and whether that is enforced.

**Fix.** The hub still counts as a partner, so it makes no name ours. But only a relay that is limited, or whose screening is enforced, is held to its hosts, in both directions. For the other, a borrowed name is logged and counted.

**Test.** `BorderTest.aHubWhoseScreeningOnlyLogsGetsNoticesForHostsThatHaveYetToSpeak` and `aHubWhoseScreeningOnlyLogsIsNeitherOursNorRefused` failed without the fix.

**Cost.** While on trial, such a hub can use any unlisted name, as in 0.8.0.
