# The old HSS's cancels stuck to a relay that was silent

**Found by** an independent tester of peers, on real processes.

**How it showed.** An MME had moved from one relay to another. The first dropped what was meant for it, or answered 3004. All five CLRs of the old HSS still went there.

**Cause.** A relayed request took the oldest connection that had ever carried the host, and a failure counted only for that one request.

**Fix.** The threads of an agent share which relay last carried each host, and which have failed since. A request tries the first, or else one that has not failed, before any other.

**Wrong guess.** At first only the last carrier's own failure ended its preference. An independent tester read that a silent relay was then chosen for ever once that carrier had gone. Any failure ends it now.

**Limit.** The request that shows the failure is not sent again, unless the relay said that it has no way. The old HSS gets 3002 or the relay's answer, and its repeat takes the other relay.

**Test.** `RoutedGuardsTest.theOldHssesCancelTakesTheRelayThatLastCarriedItsMmeUntilThatIsSilent`. Three tests beside it now let their failing relay be the last to carry the MME, so that it still gets the first copy.
