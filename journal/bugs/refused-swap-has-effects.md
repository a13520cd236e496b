# A refused swap had changed things

**Found by:** Independent testers of customer care and of the console, both models.

**How it showed:** Of two swaps to one SIM, the loser got 409 and its customer was cut off. A swap whose old SIM was deleted meanwhile got 404, and had moved the service. A swap could move a number that its caller had never seen.

**Cause:** Nothing reserved the new SIM, and a call that started again judged the records without regard to its own steps. The route took no condition.

**Fix:** [The new SIM is reserved first](../swap-is-all-or-nothing.md). A call that has moved the service succeeds, and one that cannot tell gets 503. The route takes `If-Match`.

**Test:** `AtomicSwapTest`.

**Cost:** One more write before the old SIM is cut off.
