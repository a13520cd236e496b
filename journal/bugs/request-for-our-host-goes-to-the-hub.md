# A request for a host in reach went to the default route's hub

**Found by.** An independent tester of the fixes of the relay and the border, a model. No release had it.

**How it showed.** RARs looped and got 3005 if a gateway used one relay for Gx and another for Gy, had lost its last relay, or stood still for 3 s.

**Cause.** [An earlier fix](relay-keeps-to-a-failed-way.md) left doubtful ways for the last resort, which came after the route's targets. It also kept one last relay for all of a host's applications.

**Fix.** Every way to the named host is tried before the route. The last relay is kept for each application.

**Test.** `ApplicationRoutesTest.aHostThatStandsStillKeepsItsRequestsFromTheRoutesRelay`.

**Cost.** If a host's only known way hangs, its requests wait there, [unless a route names its realm](hung-way-keeps-a-hosts-requests.md).
