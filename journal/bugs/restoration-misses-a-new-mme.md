# A P-CSCF's restoration missed an MME that had just connected

**Found by.** One failure of `CxTest.aFailedPcscfIsReportedToAnMmeThatCanRestoreIt`.

**How it showed.** The SAR succeeded and ended the registration, but the MME at another site got no IDR. Such a phone takes no calls until it registers again by itself.

**Cause.** An agent lists its connections for the others once in 50 ms. The SAR's agent knew no way to the MME yet, and gave the IDR up at once. Release 0.8.1 does the same.

The flat path left this code alone, but the test now gets from the connection to the SAA sooner. We repeated its steps 60 times on each build, in one run each on four cores of a busy host:

| Build | Median from the connection to the SAA | Lost IDRs |
|---|---|---|
| cfb3f76f, before the flat path | 53 ms | 4 |
| With the flat path | 45 ms | 14 |
| With the fix | 43 ms | 0 |

**Fix.** `PeerRequests.tell` offers a request again while it has certainly not left, after rests that double from 50 ms to 1.6 s. They outlast the repeat of a dropped listing, and cost six more offers if the MME is dead.

Listing each connection at once would only narrow the race, and would send a whole listing for each MME of a reconnecting site. Sh's questions still give up at once, since a call waits for them and can go on without the answer.

**Test.** `RoutingTrapsTest.aPcscfsRestorationReachesANewlyConnectedMmeOnce`, with the planted bugs `restoration-is-offered-once` and `restoration-is-sent-again`.

**Cost.** The IDR was still lost with its agent, or if the MME was out of reach for 3 s, until [it became a notice](restoration-is-not-owed.md).
