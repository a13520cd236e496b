# A fifth other MME spoils a held vector

**Found by.** It was known from the design, and an independent tester of sequence numbers reproduced it.

**How it showed.** Five other MMEs used vectors from one site, and the card then refused the first MME's. So it did after one other MME and two lost disks.

**Cause.** A card keeps one SEQ for each of 32 INDs. A site has five at a time, and only its own disk says who holds which.

**Why it stays open.** No fix was tried. With 200 MMEs and 32 INDs, some must share one, and the HSS never learns which vectors are still held. Only one vector in every answer
would end it, at a round trip for each authentication. Putting the holders in the log would cover lost disks, but not in a split, and adds a write to most first AIRs. The cost to the phone is one resynchronisation.

**Test.** Expected to fail: `SqnLimitsTest.aHeldVectorOutlastsFiveOtherMmes`. The case of two lost disks has none.
