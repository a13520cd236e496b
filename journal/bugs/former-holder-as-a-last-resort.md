# A lone site went back to replaced keys

**Found by** an independent tester of the core's fixes, a model, on real processes. It came in with [the last resort of an agent](woken-agent-refuses-vectors.md), which was never released.

**How it showed.** A node froze and was rebuilt on its sibling. New keys and deletions were acknowledged. The site was then cut off, the node woke, and the sibling was stopped or rebooted. The site, which had given the new keys, gave the old ones again, and authenticated deleted SIMs.

**Cause.** `ReplicaMap.lastResort` took any shard at home that authenticates. It was meant for a successor that had never recovered, and did not tell that from one that had served.

**Fix.** For each partition and site, an agent remembers the latest change of keys that any copy has named, also after that copy has gone. It sends no AIR to another copy there that is isolated and names an earlier one. A copy that serves resets the mark, since a loss of changes can lower it.

**What we rejected.** Undoing the last resort. The agent of the rebooted sibling is new, and takes the former holder for the current one without it.

**Cost.** Until a link returns, all AIRs of that partition are refused at that site, and not only those of the changed SIMs. An agent that has never heard the sibling cannot know of the change, and still asks the former holder.

**Tests.** `LastIssuerTest.butNotIfItsSuccessorHasReplacedKeys` and `norIfANewAgentHearsOfThoseKeysFromARebootedSuccessor` failed without the fix.
