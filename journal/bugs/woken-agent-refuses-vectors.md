# In a split, a woken node's agent refused AIRs that its sibling's served

**Found by** an independent tester of the core's fixes, a model, twice on real processes with crowded cores.

**How it showed.** Beside a suspended site, a node paused until it was given up, and its site was cut off as it woke. Its agent answered 31 of 64 AIRs with 4181, and its sibling's refused none. It happened with standbys and without.

**Likely cause**, from reading the code. `ReplicaMap.learn` goes back to a lower generation only if that announces SERVING. In a split it is ISOLATED, so an agent that has heard the successor's generation keeps to a replica that is GONE.

**Fix.** An agent remembers each shard at home that last said that it authenticates. Where no site offers a replica, it asks one of those, whatever its generation, unless it [lacks a change of keys](former-holder-as-a-last-resort.md).

**What failed.** The tester's aimed script missed at all 8 moments, and the simulator at about 140. So we have shown this cause, but not that it was the tester's.

**Test.** `LastIssuerTest` plays the announcements to an agent's client, and failed without the fix.
