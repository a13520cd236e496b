# A hung relay keeps a host's requests from its sound mate (open)

**Found by** an independent tester of the relay's fixes, a model. Release 0.8.0 has it too.

**How it showed.** A route listed two relays, and the one that had carried a gateway hung. 45 of 45 RARs got 3002.

**Cause.** `Relay.onUnsent` takes a hung way to the host before any route.

**What was tried.** Taking the route first. That sent requests to a default route's hub, which looped them, so it was undone. A route that names the very realm could still come first.

**Test.** `ApplicationRoutesTest.aRelayThatServesItsVeryRealmGetsTheRequestsOfAHostWhoseConnectionHangs` is expected to fail.
