# The first role `cscf` does not reach a connected relay

**Found by** a tester, which was a model, on real processes.

**How it showed.** After the reload, the relay's Cx requests got 3007 until it reconnected.

**Cause.** A connection kept the applications that both sides had when it opened.

**Fix.** A reload adds those that the peer had offered, and that we serve by now.

**Rejected.** Closing the connection would show the peer a new CEA, but every agent would do so at once. A peer that routes by our CEA must still reconnect.

**Test.** `NewRoleTest`.
