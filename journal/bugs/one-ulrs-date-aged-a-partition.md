# One ULR's date made a whole partition's registrations look old

**Found by.** The simulator, in seed 430, before a release.

**How it showed.** An RDR for an absent phone was believed 4 s after its ULR. Retransmissions would have undone recent registrations too.

**Cause.** A replica learns from each entry which others are 70 s old, unless the entry is a retransmission with its own date. A ULR that waits for a revocation is dated so too.
If it was then overtaken, its entry had that date and no T flag, and every replica took all earlier entries for old. We first suspected the resending of slow reports, which had no part in it.

**Fix.** Nothing is learned of that age from an overtaken ULR. No cost is known.

**Test.** `LearnedHorizonsTest.norDoesOneThatWaitedAndWasOvertaken`, which failed without the fix.
