# After a proxy reconnected, our questions missed the MMEs behind it

**Found by.** An independent tester of clients, a model.

**How it showed.** T-ADS was unknown, and a P-CSCF's restoration sent no IDR.

**Cause.** A peer that is a relay only by a wildcard counts as one once it has carried a host. The agent forgot that with the connection.

**Fix.** It is part of the [shared evidence](../shared-evidence.md).

**Test.** `RelayFailoverTest.aProxyIsStillKnownAsOneWhenItHasReconnected`.

**Cost.** Other processes know it from level 8.
