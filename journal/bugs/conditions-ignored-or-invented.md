# Conditions were ignored, and 412 was given where there was none

**Found by** a reading of the code by someone who did not write it, and shown on real processes.

**How it showed.** A profile's PUT with `If-None-Match: *` overwrote the profile. Racing PATCHes with no condition got 412.

**Cause.** Each route read the headers for itself, and only those that it expected. A PATCH gave up after five lost races, with the conflict of its own inner write.

**Fix.** `Condition` reads them for every write, and a route that has no use for one answers 400. A lost race is repeated for 20 s, and then gets 503.

**The same mistake elsewhere.** `If-None-Match` was ignored on PATCH and DELETE, and with any value but `*`. `If-Match` was ignored on a cancel or a bulk load, and `"0"` created a subscriber.
`If-Match: *` got 412 in a race.

**Cost.** A caller that sends a condition which was ignored now gets 400 or 412.

**Test.** `WritesTest.noConditionIsIgnored` and `aWriteThatAsksForNoVersionOutlastsItsRivals`.
