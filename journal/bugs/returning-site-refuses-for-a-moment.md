# A site that was alone refuses requests for a moment after its links return

**Found by.** The full audit, in `moving_split`.

**How it showed.** Site c refused 16 SRRs in the first 0.15 s of the mark in which its links were back. It served all later ones.

**Cause.** A replica that reaches no owner refuses at once, and needs a few round trips to find that it reaches one again.

**Fix.** An agent whose only replica is cut off keeps an SRR until it is 0.4 s old, and asks as soon as that replica or another is in touch. So it does with a current look-up of a number, which an SRR may need first.

**Measured.** In five moving splits on real processes, the last SRR that the lone site refused was sent 0.35 to 0.77 s before the last such ULR, and none failed after the heal.
Nor did any in the two full campaigns before the fix, on a machine so busy that the mark began late.

**Cost.** A lone site refuses SRRs after 0.4 s, where it took a millisecond. They hold their places at the SRRs' own gate meanwhile, so no AIR waits for them.

**What lost.** Holding every request. That would delay each MME's move to another site for all of a split, so ULRs and the other changes are still refused at once. They have the promise's second.
So has an SRR if the links need over 0.4 s, as TCP's back-off can.

**Test.** `ReturningSiteTest.itServesAnSrrAtOnce` failed in all 12 tellings without the fix. `whileItIsAloneAnSrrWaitsForItsRefusalAndAUlrDoesNot` holds the cost.

**AIRs that need the log.** Two later campaigns each had a 4181 in the first 60 ms of that mark: for a subscriber who had just been created elsewhere,
and for a card that another site had taken 4.8 million SEQs ahead. The agent cannot know such an AIR beforehand, so it asks first, and keeps one that a cut-off replica has refused.

That costs the phone 0.4 s on top of its 10, and no move to another site, since an MME repeats no 4181. We had feared that unknown IMSIs would fill the AIRs' gate all through a split.
So a thread keeps an AIR only while it keeps fewer than 256, where the gate has 40,000 places. A node counts such an AIR twice if it refuses it twice.

`itAuthenticatesANewSimAtOnce` failed before. `itResynchronisesACardThatIsFarAheadAtOnce` has the other case, and `whileItIsAloneMostOfAFloodOfUnknownImsisIsRefusedAtOnce` the bound.

**State.** Fixed.
