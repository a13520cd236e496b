# A write could undo one that arrived up to half a second after it

**Fixed,** from level 8 on.

**Found by** a model, in a [review of the limits](../review-of-the-limits.md), among which it stood.

**How it shows.** A deletion reaches an agent, is held up there, and its caller gives up unseen. A put that reaches the same agent 0.2 s later is acknowledged. The deletion then undoes it.

**Cause.** A write yielded only to those that arrived over 0.5 s after it, since refusing more would have refused plain races. A bulk load, a swap and a change of the catalogue had the same allowance.

**Fix.** Each request gets [a stamp](../writes-take-turns.md#stamps) as it arrives, and yields to any higher one that has taken effect. It announces itself at every site, so that plain races keep that order with no refusal.

**On real processes.** A PATCH whose body was held back while a later one was acknowledged got 503 in 30 of 30 tries. The gaps were 10 ms at one agent and 50 ms across two.
Nine writers then raced on one subscriber and on one profile. With 30 ms between the sites, all 540 writes succeeded. With none, 3 got 503, so we added a margin of 10 ms to the wait.

**A fault of the first fix.** A request that was stamped late got what its agent's clock had caught up meanwhile, and could pass one that had arrived a millisecond after it. A simulated run on another developer's branch showed that.
The clock now remembers what it showed at each recent moment (`ClusterClockTest`).

**Test.** `RacingWritesTest.norDoesOneThatReachedTheSameAgentAFifthOfASecondEarlier` was an expected failure. `norDoesAWriteOrALoadsRowThatArrivedAMomentEarlier` has gaps of 1 ms at one agent, and 50 ms across two.

**A lead that was mostly no bug.** Each 404 of a change of the catalogue drew a new version. For a DELETE it must: its caller takes 404 for "deleted", so an abandoned PUT has to yield, even one with an ETag.
That costs a row of the number directory for each new name, as a DELETE of an unknown IMSI costs a row. A PUT of an APN to a missing profile needs no version, and now draws none.
