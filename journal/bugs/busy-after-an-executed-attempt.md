# The relay answered 3004 to a request that a server had executed

**Found by.** An independent tester of the relay and the border, a model.

**How it showed.** The first target executed a ULR or CCR and lost its connection. The second answered 3004, and the sender got that.

**Cause.** The relay kept no mark of an attempt whose fate was unknown.

**Fix.** A request remembers that it may have taken effect: after a lost or silent attempt, a 3002 or a malformed answer, or if it came with the T flag. It then gets 3002 in place of a target's 3004, or of that for an overload report.

**Cost.** `itIsCalledBusyOnlyIfNoAttemptCanHaveTakenEffect` and `itsSendersOwnEarlierAttemptCountsToo` in `RelayFailoverTest`.

**Test.** A retransmitted request that only met busy servers gets 3002.
