# A request went back to its sender, or to a relay in its Route-Record

**Found by.** Two independent testers, both models.

**How it showed.** A hub's ULRs for a third realm went back to that hub. A CCR that had crossed a relay went there again, and got 3005.

**Cause.** Each kind of request had its own test of the last sender, and S6a had none.

**Fix.** No request leaves by a peer that one of its Route-Records names. The last of those is its sender.

**Cost.** One more pass over a relayed request's AVPs, which was not timed.

**Test.** `aRequestGoesToNoPeerThatItHasCrossed` and `norBackToItsSender` in `RelayFailoverTest`.
