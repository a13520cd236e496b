# A split just after a node's pause stopped its site's vectors

**Found by** an independent tester of the core's fixes, a model, on real processes.

**How it showed.** With standbys, beside a suspended site, a node paused for about 2 s, and its site was cut off just after it woke. Both of the site's nodes ran, and neither had restarted. Yet AIRs for that node's partitions still got 4181 after 20 s. A site that is cut off should authenticate.

**Cause**, in the simulator. The other site has granted the standby's generation, so the replica that wakes is fenced, and [retires](../given-up-is-not-lost.md). The standby has not recovered, and gives way too.
The retired replica returns through `Partition.promote`, which marks its lane as damaged. It issues nothing until it has recovered, and that needs another site.
The site is left with one replica, at home and RECOVERING.
The tester saw another state, in which both nodes had the partitions and none had retired. There the agents [followed the higher generation](woken-agent-refuses-vectors.md).

**Fix.** A replica that retires keeps its lane, unless it was moving or handing over. If its site is cut off and no sibling's replica runs, it returns, and authenticates while it waits to recover.
That is as safe as a former holder that never heard of its successor, whose recovery starts above its ceiling. The right ends as soon as its log reaches another epoch, since that may be the successor's.

**What we rejected.** Serving from the retired copy itself, which can store no epoch and no slot. Asking the sibling whether its try had ended: the ceiling makes that needless.

**Cost.** The right is in memory. If that node also restarts during the split, it waits for a link, as any recovering node does.

**Tests.** `GivenUpNodeTest.itsSiteAuthenticatesIfItIsCutOffAsTheNodeWakes` was expected to fail. `soItDoesWheneverTheSplitComesAndRepeatsNoSqn` tries 96 moments, with and without standbys.
