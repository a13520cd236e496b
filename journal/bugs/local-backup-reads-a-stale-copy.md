# A lone site's backup read a stale or empty copy

**Found by** an independent tester of the operator's tools, a model. The developer, a model, found the empty copy.

**How it showed.** One node stood in for another. The other sites were lost, the stand-in rebooted, and the old node was started. `hss backup --local` exited 0 with 57 of 80 subscribers, and its restore lowered SQNs.
If both nodes had rebooted, the backup was often refused. In the simulator, a site that was cut off in a move read the target's empty copy.

**Cause.** An agent chose the copy for a local read as it does for an AIR: one that can issue before one that recovers. It also remembered only one recovering copy for each site. A move's target has its source's table of INDs, so it did not count as empty.

**Fix.** Each shard tells the agents how far its copy is committed, also for a retired one. While no replica serves, every local read goes to the latest copy at home, and to no other if that refuses.
An empty copy refuses. A retired one answers once every sibling has said that it has no more.

**Cost.** Two added fields in an announcement, which 0.8.0 passes over. Until finalizing, a move's source drops its copy, so a site that is cut off just then refuses the backup.
A local search or a stored token, which no recovering copy answers, is now refused where the stale copy answered it.

**Tests.** `LastCopyTest`. Six of its seven cases failed without the fix.
