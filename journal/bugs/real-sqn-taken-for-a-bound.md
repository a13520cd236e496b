# A real SQN can be taken for a bound that the cluster showed

**Found by.** It was known from the design, and an independent tester of provisioning reproduced it.

**How it showed.** A PATCH with an `sqn` that had the cluster's mark, but was never shown, raised nothing.

**Cause.** A bound that comes back must raise nothing, and is known by 16 bits of its SEQ. One real SQN in 2^21 has them too.

**Fix.** In part. No bound is ever shown below SEQ 327,680, so no SQN below that counts as one. That covers every card that has used fewer SEQs, and the tester's case.

**Tests.** `SqnMarkTest.anSqnBelowEveryBoundIsRealEvenIfItHasTheMark`. `oneOfTwoMillionOlderSqnsIsTakenForABoundAndItIsOnTheLastInd` shows the limit.

**The rest has no fix, by this proof.** An export must show an SQN above all that any site may have issued, as a plain number that another HSS can load. Call it *b*. A later write has `sqn` *b*.
In one history it is the export, sent back, and we promise that this raises nothing. In another, a second HSS has taken the card to *b*, and the next vector must lie above that. The cluster and the request are
the same in both, so one of the two is answered wrongly.

- Raising in both spends 17 epochs at each edit that sends an answer back, so 960 such edits take an idle card out of range. That is the [bug that the mark ended](../sqn-scheme.md#a-shown-bound-that-comes-back).
- A record of the bounds that were really shown would spare the others that have the mark, but not *b*, and would make every read a write. A longer mark only picks other victims.

The card resynchronises once. No fix is left to try.
