# While a route stood at only some sites, word of the old HSS's ULA erased a later registration

**Found by** an independent tester of our fixes to migrations, on real processes. No release had that word.

**How it showed.** Site a still had a route that b had dropped. A phone moved through a by the old HSS, and at once again through b. For 40 of 40, the acknowledged registration was erased and its MME cancelled.

**Cause.** The report waits for a read before it is logged, so the later ULR overtook it. It yielded to a later registration only once it was stale, as a ULR does. But a ULR's MME is still waiting, and this one's has had its answer.

**Fix.** A report yields to any registration that was logged after it arrived.

**Cost.** Its arrival is known only to about a one-way delay. A registration here that comes that shortly before the old HSS's stays until the range's Reset. That too needs sites whose routes differ.

**Test.** `DeparturesTest.wordThatIsOvertakenEndsNoLaterRegistrationHere`. The case that is not stale failed without the fix.
