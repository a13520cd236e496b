# A second write during a swap was acknowledged and lost

**Fixed.** It came with [locks](../writes-as-intents.md), and was never released.

**Found by** an independent tester, a model.

**How it showed.** The old SIM was barred while it was `swapping`, and the bar was lifted 0.3 s later. Both got 200, and the new SIM stayed barred.

**Cause.** A write went on to the new SIM only if it had itself read `swapping`, which one that queued at its agent never did, and only if it differed from that locked record. Otherwise it changed nothing in the swapped SIM, and succeeded.

**Fix.** A write also reads its SIM before it queues. It goes on if any of its readings showed a service, and if it gives a field of the service, whatever the value. Such a row of a load is refused. We first forgot the reading before the queue for rows.

**Test.** `WritesTest.aLiftThatOutwaitsASwapReachesTheCustomerOrIsRefused`.
