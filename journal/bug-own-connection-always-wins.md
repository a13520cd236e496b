# A host's own connection won even if it lacked the application

**Found by.** A model that read the code. Not run on real processes.

**How it would show.** A host speaks S6a on its own connection, and S6c through a relay. The agent drops each ALR that it is given for that connection, and the nodes choose it again.

**Cause.** The nodes do not know a connection's applications, and count failures only against relays.

**Fix.** An alert that keeps failing takes the host's own connections and a relay in turn. Alerts keep no order, so that is safe.

**Open.** The reverse: a host whose own connection has only S6c gets no CLR or IDR by a relay, once the way of its ULR is not used. Taking turns was not tried for these, since a cancel that a relay holds
can reach the wrong registration. The nodes would have to learn each connection's applications.

**Cost.** An alert that a centre refuses may be repeated through a relay.

**Tests.** `AgentsTest.anAlertThatKeepsFailingTriesEachOwnConnectionAndARelay` failed with the old choice of way. It covers the choice, not a whole delivery. `aCancelThatKeepsFailingTriesARelay` is expected to fail.
