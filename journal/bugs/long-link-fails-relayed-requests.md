# Over a long link, relayed ULRs and CLRs got 3002

**Found by.** An independent tester of the fixes of the relay and the border, a model. No release had it.

**How it showed.** With a hub's site 1.1 s away, every ULR and CLR failed. At 0.8 s each request crossed twice.

**Cause.** [An attempt's deadline](../deadlines-between-agents.md) allowed only for the configured round trip.

**Fix.** It allows for the measured one. Each reading of a clock now says how its sender sees the receiver's, and the two offsets add up to the round trip.

**Test.** `RoutingTrapsTest.aCancelCrossesALinkThatIsFarLongerThanConfigured`.

**Cost.** A request waits longer before it leaves a dead agent behind such a link. The measure follows a link that slows within about 20 s.
