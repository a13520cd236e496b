# Notices for a host that must use TLS left through a plain relay

**Found by.** A lead of an independent tester, confirmed by a test.

**How it showed.** A CLR or RSR for a `requireTls` MME was written to a relay on plain TCP.

**Cause.** `requireTls` was checked for requests that came in only.

**Fix.** `PeerLink.mayDeliver` holds notices, Resets and another HSS's requests to the entries of both the relay and the host.

**Cost.** Such notices wait for a connection with TLS.

**Test.** `BehindRelaysTest.nothingForAHostThatMustUseTlsLeavesThroughAPlainRelay`.
