# Entries that overtook each other sent a follower's calls elsewhere

**Fixed,** at the second try. No request failed, and three in 1,600 lossy runs had one that was slow.

**Found by** `TakeoverTest.lossAndJitterFailNoRequest` on other seeds than its own. In 3 of 1,600 tellings, a ULR or an SRR took 626 to 696 ms, against its limit of 600.

**Cause.** Repeated losses silenced a link for 200 ms, so the log went through the third site and came back. Later entries overtook earlier ones. The follower rejected one append, counted as behind, and announced
that it was isolated. Its agent then gave up calls that were about to end, and asked another site over the same lossy paths.

**What was tried.** A follower that was in step and in touch counted as behind only once the gap had stayed open for three round trips. None of the same 1,600 tellings then missed the limit.

**Why it was undone.** A follower that really fell behind kept its site's calls for 0.18 s longer. When one link was cut, that made ULRs half a second old, and 6 to 12 racing ones got 3004 at each cut.
The original script for cut links showed it, and passes without the change. A slow answer is the lesser fault.

**Fix.** The same three round trips, but only while the owner's own link is heard. Entries are overtaken as that link comes back, and at a cut it is silent.
In 600 lossy stretches of 3 s, the slowest call took 606 ms without that, and 519 ms with it. Only one had been over the limit, so this is thin evidence. We have not run the script for cut links again.

**Not changed.** In 9 of those tellings, before and after, the term changes. All are [false takeovers](../takeover.md#false-takeovers) in the first 3.8 s of the run, when the loss has just begun. A link gets its extra round trip only once it has come back from a silence.
A longer wait would delay every takeover from a dead site. So a change of the schedule has about one chance in 15 of failing this test.

**Tests.** `ReplicaTest.butNotWhileOvertakenEntriesMayStillCloseIt`, and `noneCanWhileTheOwnersLinkIsSilent` against the first try.

**Before the fix,** 300 fresh tellings had no failed request and no wrong answer. Three had a slow one (620 to 679 ms), and in one the term changed.
