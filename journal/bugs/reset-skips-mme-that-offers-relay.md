# hss reset skipped an MME that offers the relay application

**Found by.** An independent tester of relays and migrations.

**How it showed.** An MME on freeDiameter, set up as the manual showed, got no RSR.

**Cause.** By its CER it was no MME, and by its roles no relay.

**Fix.** A peer without the role `relay` is never taken for one. The manual's sample has `NoRelay`.

**Cost.** None.

**Test.** `BehindRelaysTest.anMmeThatOffersTheRelayApplicationIsReset`.
