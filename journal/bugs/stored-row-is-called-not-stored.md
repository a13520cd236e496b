# A load called a stored row "not stored"

**Fixed.**

**How it showed.** One site was paused, and a load gave five subscribers new keys. They were barred a second later. The load reported all five rows as not stored, though the old SIMs were dead.

**Cause.** The first attempt was stored, but ended in doubt for want of the third site. The load repeated it, and reported the repeat's refusal as if there had been no other attempt.

**Fix.** A row remembers any attempt of unknown fate, and every error of such a row says that it may have been stored. The API's other repeated writes keep their doubt too.

**Test.** `WritesTest.aRowThatWasInDoubtIsNeverCalledNotStored`.
