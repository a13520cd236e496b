# A node that was cut off gave no vectors for 6 s

**Found by** a review of replaced tests, by a model, and by three seeds of a sweep. It came in with [the fix for slow links](old-keys-on-slow-links.md), and was never released.

**How it showed.** After a long absence, a node at a lone site refused AIRs for 6 s, where the promise allows 3 s. Late in a split, short pauses also renewed an AIR's wait until it failed.

**Cause.** The node waited for as long as the slowest link takes, whether or not one was being made. It showed as recovering meanwhile, so the simulator demanded nothing of its site.

**Fix.** Even on the slowest link, TLS answers a dial after 2.5 s. The transport tells every shard of that, with the round trip. So a node waits 3 s, and longer only until an answered dial's link is due.
A node that has already asked in vain holds an AIR for one lease, whatever short pauses follow. The simulator now excuses only the AIRs of that node's partitions, for 3 s of its running time.

**Three more ways to old keys,** found on the way:

- A node with a full disk runs, but is suspended. A quick restart then waited for nothing, and gave old keys on a slow link. An independent tester found that. The time in which others go on without a node now counts as downtime.
- After a start, the first link ended the wait. A slow one seems cut again until its other end has heard us. The simulator hid that, since queues did not slow its handshakes.
- The wait began when a shard had read its disk, which can be seconds before the process dials. It now begins with the dials. We found that by reading, and it has no test.

**What no fix can remove.** In its first 2.5 s, a node sees the same in a split and on a slow link. It must not use old keys in the second case, so it waits in both. A restart during the wait begins it again.
A sweep from seed 301, stopped after seed 1425, found three runs in which the new check misjudged a downtime: one left behind, one start that died at once, and one such restart. We mended the check.
The third run then failed later, with an AIR refused 3.9 s after a start. An answered dial had lengthened the wait, which the check [did not know of](../sweeps-before-0.8.1.md#seeds-20001-to-27549).

**Tests.** `FormerHolderTest` and `SimSwapTrapsTest.soItDoesLateInASplit` were expected to fail. `soDoesOneThatRanOnWithAFullDiskUntilItsRestart` failed without its fix.
`aSuspendedSiteOutwaitsTheSlowestLinks` had used a cut of 3.5 or 5.5 s for a slow link, and now has slow links. `LinksTest.aLinkIsMadeAtARoundTripThatAnOpenOneBears` has the transport's part.
