# A link that suddenly slowed down cost a site its AIRs for a round trip

**Found by** the simulator, at seed 20169 of commit 0707d0a8.

**How it showed.** One site was cut off, and the round trip between the other two rose to 0.44 s. One of those had missed a change of keys, and answered AIRs with 4181.

**Cause.** A sudden delay looks like a silence, and then like a link that replays its cut. Nobody sends a call along such a link until a new heartbeat has come back.
The node left its AIRs to the other site, and neither it nor its agent would take them there. The agent gives up after 0.2 s, which is enough only for a quick link.

**Fix.** The node holds such an AIR until the link has proved itself, and then sends it on. If the link proves to be cut, the AIR goes back to the agent, and the site serves it.

**Cost.** The AIR waits for up to one round trip more.

**Test.** `DetourTest.anAirWaitsWhileALinkThatHasJustSlowedDownProvesItself` failed without the fix, and the seed passes with it. We did not try it on real processes.
