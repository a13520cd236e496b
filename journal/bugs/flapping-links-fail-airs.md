# A site whose links flapped failed AIRs

**Found by.** An independent tester who checked a record of clients' requests, on real processes behind a proxy.

**How it showed.** Site c's links were up for about 0.1 s and silent for about 0.4 s, in turn. It answered some AIRs with 4181, though it serves them all with its links up or down. In our run of the tester's script, 5 of 639 failed.

**Cause.** A replica that regains a link holds AIRs for a lease, 0.64 s, while it asks for new keys. It went on holding them when the link had fallen silent again, and each flap began the wait anew.
An AIR that was then sent to another site, and back, had no time left. That last step is our reading, and was not traced.

**Fix.** The wait for a regained link ends when that link is lost again. The site is then cut off, and authenticates from what it last heard.

**Cost.** None that we know of. The wait after a start or a pause is as long as before.

**Test.** `FlappingLinksTest`. Of 18 rhythms that were tried, two failed before the fix, and none after it. The test keeps those two, and two others.
