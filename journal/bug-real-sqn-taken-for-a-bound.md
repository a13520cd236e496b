# A real SQN can be taken for a bound that the cluster showed

**Found by.** It was known from the design, and an independent tester of provisioning reproduced it.

**How it showed.** A PATCH with an `sqn` that had the cluster's mark, but was never shown, raised nothing.

**Cause.** A bound that comes back must raise nothing, and is known by 16 bits of its SEQ. One real SQN in 2^21 has them too.

**Fix.** In part. No bound is ever shown below SEQ 327,680, so no SQN below that counts as one. That covers every card that has used fewer SEQs, and the tester's case.

**Why it stays open.** Above that, the same number in the same field can be a bound from an export or a card's real SQN, so no rule can be right for both. Taking every
such number as used would spend 17 epochs at each edit that sends an answer back. Mixing the high bits into the mark would only pick other victims. The card resynchronises once.

**Test.** `SqnMarkTest.anSqnBelowEveryBoundIsRealEvenIfItHasTheMark`. Expected to fail: `anOlderCardsSqnIsRealEvenIfItHasTheMark`.
