# A hung connection kept a host's requests from its sound mate

**Found by** an independent tester of the relay's fixes, a model. Release 0.8.0 has it too, and listed half of it.

**How it showed.** A route listed two relays, and the one that had carried a gateway hung. 45 of 45 RARs got 3002. A request that was already pending got 3002 after 10 s, even if its host had a second connection.

**Cause.** `Relay.onUnsent` took a hung way to the host before any route. Only a request that named no host failed over on silence.

**What failed.** Taking any route first. That sent requests to a default route's hub, which [looped them](request-for-our-host-goes-to-the-hub.md).

**Fix.** The relays of a route that names the very realm come before a doubtful way. If they answer 3002, 3003 or 3005, that way is still tried. A pending request leaves a silent connection while its host has more ways than it has had tries, and that connection counts as hung at once.

**Test.** `RelayFailoverTest.aPendingCancelLeavesAHungConnectionForItsMmesOther`, and `ApplicationRoutesTest.aRelayThatServesItsVeryRealm...` with the two after it, failed without the fix.

**A regression.** A tester of this fix, a model, let a server at another site stand still on both its connections for 8.8 s. Requests left the first and got 3002, since an agent whose last resort had been silent was never asked again. It now is. `RoutingTrapsTest.aServerThatStandsStillOnBothItsConnectionsIsHeardWhenItWakes` failed before.

**Cost.** A host with two ways that stands still for 4 s, or 1.5 s over a ULR or CLR, gets a second copy with the T flag.
