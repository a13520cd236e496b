# A disk that filled while another site was cut off failed AIRs

**Fixed.** Nothing was lost, and no answer was wrong.

**Found by** the simulator, at seed 5085. It has not been shown on real processes.

**How it showed.** Site b was cut off, and c's disk filled 0.44 s later. Four AIRs at c got 4181 over the next 0.35 s. A story with those two faults passed.

**Cause.** There was a third: the link from c's agent to a had stalled. c's replica heard a serve, and so left each AIR to it, since its own keys might be old. The agent could not get there.
A replica that lags, or has no lease, sends AIRs on in the same way.

**Fix.** An agent's heartbeats name the sites that it cannot fully reach. A shard that declines an AIR, while only such sites serve, passes it on by its own link and returns the answer.

**Designs that were dropped** before they were written.

- Letting the agent insist. The replica would give vectors of replaced keys, though its site can reach the new ones.
- Serving under the lease, and having a notice sooner that it can commit nothing. That covers this seed, but not the case in which a and b go on together.

**Cost.** Two more kinds of message between shards, and a byte in an agent's heartbeat.

**Tests.** `FullDiskTest.anAirReachesASiteThatOnlyTheFullNodeHears`, with the planted bug `declined-air-is-not-sent-on`. `RandomRunTest` still replays the seed, but since a change of the schedule that passes without the fix too.
