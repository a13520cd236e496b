# As a link healed, two or three sites served one AIR

**Found by.** `hss lab chaos --seed 7 --duration 5m` on d9043e74, on crowded cores.

**How it showed.** Three held vectors of one busy card lost their INDs at site a, each to the fourth other MME that the checker had seen. Site c had been cut off for about 1.5 s in between.
One fetch at a that no MME saw explains all three.

**The trace.** A site's SEQs for a card have no gaps within an epoch, so a gap in a `--history` is such a fetch. Eleven isolations, with 3,000 AIRs a second on three cores, left 34 gaps.
For 29 the checker had no suspect, since the AIR was answered by its own site in under 100 ms. Each of those 29 matched an AIR for as many vectors, sent to the isolated site within 0.15 s of its healing.
The failed run kept no history, so that it had this cause is inferred.

We first guessed the start of the cut, where an AIR can enter a link that is about to count as silent. No gap came from there.

**Cause.** A link that heals first brings what was written as the cut began. Those heartbeats say "I hear you", so the agent took the far site for usable, and sent it the AIRs that its own cut-off replica should not serve.
The heartbeats behind them say "I do not hear you". The agent gave those attempts up, tried the third site in the same way, and then its own. Each site served its attempt, and gave the MME an IND.
The simulator hands a backlog over in one turn, so it never showed.

**Fix.** After a silence, a link to another site takes no call and no detour until the other end echoes a heartbeat from within or after that silence. The same eleven isolations then left no gap. The checker is unchanged.

**Cost.** After a cut of 0.2 to 0.4 s, the link takes calls up to a round trip later.

**Test.** `HealingLinkTest` failed before.

**What is left.** An attempt that is under way as a link is cut can still be served after it was given up. That is [the fifth MME](fifth-mme-spoils-a-held-vector.md).
