# The role `monitor` saw IMSIs

**Found by** a tester, which was a model. The alarms SET_ASIDE and REPLICA_HALTED named their subscriber, and every role may read the status. A read-only token, in turn, was refused `GET /v1/faults`, against the manual.

**Cause.** The alarms used the same sentence as `hss partition faults`.

**Fix.** Alarms name the partition and the entry, for every role, since they also end up in logs and on walls. `hss partition faults` names the subscriber, and takes a read-only token. No other alarm has an IMSI or a number.

**Test.** `BugsTest`, `RightsTest`, and the system tests' `PoisonTest`.
