# In a swap, SRRs missed the new SIM's registration

**Fixed.**

**How it showed.** The new SIM attached while its swap ran. SRRs for the number then got 5550 for about 0.2 s after the ULA, in 20 of 20 swaps, and for 8.8 s if the swap's agent died. That broke promise 2. LIRs and `GET /numbers/N` missed the new SIM too.

**Cause.** The new SIM serves before the number's claim passes to it. Until then the claim led to the old SIM, which still had the number.

**Fix.** A reply about a SIM that is `swapping` names its successor. Every look-up by number (`NumberedCall`) then asks that SIM, and keeps the first answer only if it lacks the number.
So a new interface needs no rule of its own. The name is an added field, which 0.8.1 passes over.

**What lost, on paper.** Refusing as busy while a SIM is `swapping` is less code, but fails SRRs in every swap. Passing the claim first does not help, since a look-up begins with a local copy of the claim, which may be stale.

**Test.** `AtomicSwapTest.aLookUpByNumberFindsTheNewSimAsSoonAsItServes`.
