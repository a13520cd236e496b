# A site whose links turned slow failed requests at the healthy sites

**Fixed.** Nothing was lost, and no answer was wrong.

**Found by** a model, as an independent tester, on real processes.

**How it showed.** c's links slowed to 0.9 s each way over 4 s, and lost nothing. For as long as that lasted, a and b failed the AIRs and ULRs of the third of the partitions that c owned. A cut cost no AIR.

**Cause.** Every detector measured silence, and a slow link is never silent. So c stayed the owner. The others could not renew their leases through it, and sent each AIR on to a site that looked better.

**Fix.** Heartbeats echo a stamp, which gives the round trip. A link that stays over 0.4 s is late: the log takes the way through the third site if that is quick, and a site with no quick link is unfit to own
if the other two have one. A link over 1.26 s leaves a call no time, and counts as cut. An agent gives it up a little later than a node, so that no node sends it along a link that it has left.

**Designs that were dropped** before they were written.

- One limit, above which a link is cut. With one site dead, a queue on the only link would make both others refuse what they can still do slowly.
- Serving AIRs from the local copy as soon as the links are late. A site that can still ask would give vectors of replaced keys.

**What failed.** At first the agent's limit was a whole call. An AIR then failed at a round trip just below that.

An independent tester then slowed all three links together, and every ULR failed. A site told the others that its link was quick until it counted as late, so for a moment each owner took itself for the slow one and
handed over. No new term lasts above a round trip of 0.4 s. A link is now called quick only while its last round trip was under 0.28 s.

The same tester rebuilt a site over one link of 3 MB/s, and that never ended. The transfer's own queue made the link late, its next chunks overtook through the third site, and it began again.
Chunks now stay on the direct link for as long as messages pass on it.

**An older fault**, also fixed. If an owner was lost while every link was that slow, no other lasted: each gave up after 0.4 s, before its first answer could come.
A new owner now waits up to 1.5 s for the first answer of a follower whose link is good but not quick.

That alone left split votes. In the simulator they took up to 14 terms and 25 s, since a site that had given way stood again before the round trip was over.
A round of an election now lasts 1.5 s longer for as long as every working link is slow. That is judged at each tick, so that one old echo after a stall holds nothing up.
In 108 simulated runs with round trips of 0.4 to 1.24 s, both sites then had an owner within 4 s of the kill, in one term. It was not run on real processes.

**Cost.** About 13 bytes in each heartbeat between shards, and 8 in each to an agent. Two cases are worse than before, as that tester found and a later run confirmed.
A site whose round trips are 1.34 s counts as cut off, and fails the ULRs that it used to serve slowly. And if one link took 0.46 s and the third site was then cut off, all ULRs failed, where a third had. That run was not repeated after the older fault was fixed.
The fix stays, since the old fault failed AIRs at two healthy sites.

**Tests.** `SlowLinkTest`, and `NeighboursTest.aTransferStaysOnALinkThatItHasMadeSlow`.
`SlowLinkTest.aSiteRegistersWhileItsRoundTripFitsInACall` shows the cost at a round trip of 1.4 s, and is expected to fail. At 1.30 to 1.34 s, that story's ULR still succeeds.
