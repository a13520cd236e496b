# One subscriber's burst in a short stall got 3004

**Found by.** The full audit, while two sites recovered after a waiver.

**How it showed.** The audit's hot subscriber sent about 50 AIRs in 0.1 s, as the site's node stalled for 0.15 s. Three got 3004 at one moment.

**Cause.** By inference, the limit for each subscriber. It began as soon as one window of 25 ms had both a flood and a request that had waited 0.1 s, though the stall had caused the wait.

**Fix.** Outside an overload, both must hold for ten windows on end.

**Cost.** A real flood runs 0.25 s longer before it is limited.

**Test.** `OverloadTest.oneSubscribersBurstInAStallIsServed`, which failed without the fix.
