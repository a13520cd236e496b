# An AIR that a stand-in sent on still took an IND

**Found by** the simulator, as the rest of [seed 315](../simulator-findings.md).

**How it showed.** A stand-in's disk stalled while it stored an AIR's slot, and another site answered that AIR. A held vector then went stale after four other MMEs had fetched, and not five.

**Cause.** The slot is taken before it is stored, and nothing gave it back.

**Fix.** Calls that are sent on give their slots back, the last first, unless the subscriber has been served since.

**Test.** `StandInIndsTest.norDoesAnAirThatItSendsOnWhileItStoresTheSlot`, and the planted bug `sent-on-air-keeps-its-ind`.
