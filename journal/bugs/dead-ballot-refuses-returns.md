# An agent that had missed the end of a ballot refused routed ULRs

**Found by** an independent tester of our fixes, a model, on real processes. No release had it.

**How it showed.** After a site's pause of 5 s in a rollback, 22 of 300 returning phones got 3004 for 12 s, though no CLR had left.

**Cause.** The agent agreed to a question that had long failed, and the word of its end was sent only once.

**Fix.** An agent that has agreed asks for the end twice a second.

**Test.** None is left, since 0.9.0 [has no ballots](../cancels-across-two-hsses.md#deleted-in-090).
