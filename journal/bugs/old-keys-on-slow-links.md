# A site on slow links gave vectors of replaced keys

**Found by** an independent tester of the core under load, a model, on real processes.

**How it showed.** In two ways, with no link cut.

- As one site's round trip rose to 1.15 s, it gave 13 to 29 vectors of keys whose replacement had been acknowledged.
- A site at 0.7 s made no link again after a restart. It authenticated every replaced and deleted SIM, and refused every ULR.

**Causes.** Each was a timer that stood for a fact.

1. A change of keys was acknowledged after 0.64 s, whether or not the third site had it. That site served from its own copy after 0.64 s of silence, and a step in the delay is such a silence. So is a starved thread, which probably explains the three old vectors of the check of 0.8.0.
2. A handshake had 0.98 s for two real round trips, though an open link bears 1.26 s. Reading showed that TCP's own handshake had only 0.27 s, which the lab cannot show.
3. A node that had just started waited 0.64 s for news, however long it had been away.

**Fix.**

1. `Procedures.onceAtEverySite` acknowledges only when all three sites have applied the entry, or the log has suspended or waived the one that has not. When the call's time is up, the answer is FATE_UNKNOWN. A write that repeats the stored keys waits for the partition's last entry that did end keys, since it may be the repeat of that one.
2. TLS and the hellos each get the slowest usable round trip, plus 0.8 s. An unanswered TCP dial goes on beside the next ones, so a healed cut is still found at once.
3. A suspended site does miss acknowledged changes. The witness has the time at which each replica last ran (`Downtime`). After half the time of a suspension, or with no such time, the replica waits up to 6 s for news. It shows as recovering while it does so alone.

**What we rejected.** Waiting 6 s after every start would stop a lone site's AIRs at each restart. Taking a handshake under way as proof of a link comes too late: on the slowest link, the first byte arrives after 2.5 s.
The wait after a start at first ended only a lease after a link had come. Seed 1755 cut the site off in that time, and it refused AIRs in vain. The link itself now ends it.
Our first try made every simulated restart wait, since the simulator gave each process a clock of its own. It now gives one to each boot, as Linux does.

**Cost.**

- While a site or node is silent and not yet suspended, which is a minute by default, new keys and deletions in its partitions get 503, though they take effect at the other two sites. That includes a node's restart, and a full disk.
- A node that returns to a lone site after over 30 s gave no vectors for 6 s, which [is now 3 s](lone-node-waits-six-seconds.md).
- A dial that gets no answer after TCP's handshake is given up after 2 s, and not after 1 s.

**Tests.** In `SimSwapTrapsTest`: `noChangeIsAcknowledgedThatASiteOnSlowLinksLacks`, `aSuspendedSiteOutwaitsTheSlowestLinks` and `newKeysAreInDoubtUntilASilentSiteIsSuspendedButTheSameKeysAreNot`. And `LinksTest.aLinkIsMadeAtARoundTripThatAnOpenOneBears`. Each failed without the fix. No test delays TCP's own handshake.
