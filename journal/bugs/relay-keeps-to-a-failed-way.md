# Requests that named a host kept to a way that failed

**Found by.** An independent tester of the relay and the border, a model.

**How it showed.** For 80 s, RARs went to the relay that a gateway had left. A partner's CLRs went to an MME's hung connection for 62 s.

**Cause.** The oldest way always won. Only another HSS's requests followed the relay that last carried a host, and nothing noted a hung connection.

**Fix.** All requests prefer a sound way: one that is writable, has not been silent for 2 s since it got a request, and has not failed for that host. A relay's 3002 sends the request to another relay.

**Since then** the requests of a hang's first 2 s [fail over too](hung-way-keeps-a-hosts-requests.md).

**Test.** `ApplicationRoutesTest.aHostIsSoughtBehindTheRelay...` and `RelayFailoverTest.aCancelAvoidsAConnectionForAsLongAsThatHangs`.
