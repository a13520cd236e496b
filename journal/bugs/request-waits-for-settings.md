# Nothing reaches free5GC's AMF or NRF across a link

**Found by** a tester, which was a model, in real cores' source, and then with imitations of them on real processes.

**How it showed.** Those servers give up a connection that has been idle for 1 ms. From a round trip of 1 ms on, no notice and no registration arrived.

**Cause.** We wrote no request before the server's SETTINGS, which HTTP/2 does not require. A stream that GOAWAY refused also counted as a silence.

**Fix.** A refused stream counts as unsent. A server that has given a connection up unused gets the next one's requests with its preface.

**Rejected.** Writing at once to every server. A TLS 1.3 server rejects our certificate only after we could write, so that would count as a silence, and three silences let a phone past its notice.

**Cost.** Each thread's first request to such a server takes two attempts.

**Test.** `SbiTest.aServerThatGaveAConnectionUpUnusedGetsTheNextRequestBeforeItsSettings`.
