# In a split, a woken node's agent refuses AIRs that its sibling's serves

**Open.**

**Found by** an independent tester of the core's fixes, a model, twice on real processes with crowded cores.

**How it showed.** Beside a suspended site, a node paused until it was given up, and its site was cut off as it woke. Its agent answered 31 of 64 AIRs with 4181, and its sibling's refused none. It happened with standbys and without.

**Likely cause**, from reading the code. `ReplicaMap.learn` goes back to a lower generation only if that announces SERVING. In a split it is ISOLATED, so an agent that has heard the successor's generation keeps to a replica that is GONE.

**Fix to try.** Let an ISOLATED replica displace a successor that is GONE or has never recovered.

**Test.** None. The tester's aimed script missed at all 8 moments. In the simulator, we cut the site off at about 140 moments in the first 0.5 s of a takeover, with and without standbys, and every AIR was served. Those runs had one agent a site, which was not paused. Try an agent that pauses with its node next.
