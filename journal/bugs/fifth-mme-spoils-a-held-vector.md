# A fifth other MME spoils a held vector

**Found by.** It was known from the design, and an independent tester of sequence numbers reproduced it.

**How it showed.** Five other MMEs used vectors from one site, and the card then refused the first MME's. So it did after one other MME and two lost disks.

**Cause.** A card keeps one SEQ for each of 32 INDs. A site has five at a time, and only its own disk says who holds which.

**Tests.** `SqnLimitsTest.aFifthOtherMmeCostsOneResynchronisation` and `soDoTwoLostDisksIfTheFirstIsLostInASplit`.

**No fix is possible, by this proof.** No code was tried. Let 33 MMEs each fetch a vector for one card, and hold it. Two of them have the same IND, and their SEQs differ. If the higher is used first,
the card refuses the lower (TS 33.102 C.2.2). S6a neither tells the HSS which vectors are held nor lets it recall one, and it must answer all 33. So every scheme has such a limit, even with one vector in an answer.

Ours is 5 because the 32 INDs are all in use. Sites that are cut off cannot agree on SEQs, so each of the three needs its own. A site that has lost its table must avoid all that it last used, which halves its ten.
That also settles lost disks: after the second, both halves may be held, and nothing records by whom. A copy of the table in the log would miss what was given out in a split.

The fifth MME need not have got a vector. In one audit its AIR went from a healing site to the issuing one, which served it, and still ended in 4181. An answer that is lost cannot be unissued.

An attempt that an agent gives up counts too, if its site still serves it. A [healing link](healing-link-serves-an-air-twice.md) used to cause those needlessly.

The phone pays one resynchronisation. No fix is left to try.
