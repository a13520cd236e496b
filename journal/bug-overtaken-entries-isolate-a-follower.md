# Entries that overtook each other sent a follower's calls elsewhere

**Fixed.** No request failed.

**Found by** `TakeoverTest.lossAndJitterMoveNothingAndFailNoRequest` on other seeds than its own. In 3 of 1,600 tellings, a ULR or an SRR took 626 to 696 ms, against its limit of 600.

**Cause.** Repeated losses silenced a link for 200 ms, so the log went through the third site and came back. Later entries overtook earlier ones. The follower rejected one append, counted as behind, and announced
that it was isolated. Its agent then gave up calls that were about to end, and asked another site over the same lossy paths.

**Fix.** A follower that was in step and in touch counts as behind only once the gap has stayed open for three round trips. No promise rests on that state. None of the same 1,600 tellings now misses the limit.

**Cost.** A follower that really falls behind keeps its site's calls for 0.18 s longer.

**Not changed.** In 9 of those tellings, before and after, the term changes. All are [false takeovers](takeover.md#false-takeovers) in the first 3.8 s of the run, when the loss has just begun. A link gets its extra round trip only once it has come back from a silence.
A longer wait would delay every takeover from a dead site. So a change of the schedule has about one chance in 15 of failing this test.

**Test.** `ReplicaTest.aFollowerIsBehindOnlyIfAGapInItsEntriesStaysOpen`.
