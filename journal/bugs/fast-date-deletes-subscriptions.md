# One wrong date deleted subscriptions

**Found by** an independent reviewer of the code, a model, by reading.

**How it showed.** One PUR through an agent whose date was ahead dropped the subscriber's timed subscriptions. A test of the state machine showed it.

**Cause.** Replicas read no clock, and trusted the date of any request.

**Fix.** From level 8 on, dropping one takes requests from two sites.

**Cost.** Expired subscriptions stay longer. Expiry-Time is a time of day, so an agent with a wrong date still withholds the PNRs that it would send itself.

**Test.** `RepositoryTest.oneSitesDateDropsNoSubscription` failed without the fix.
