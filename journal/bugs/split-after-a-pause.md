# A split just after a node's pause stops its site's vectors

**Open.**

**Found by** an independent tester of the core's fixes, a model, on real processes.

**How it showed.** With standbys, beside a suspended site, a node paused for about 2 s, and its site was cut off just after it woke. Both of the site's nodes ran, and neither had restarted. Yet AIRs for that node's partitions still got 4181 after 20 s. A site that is cut off should authenticate.

**Cause**, in the simulator. The other site has granted the standby's generation, so the replica that wakes is fenced, and [retires](../given-up-is-not-lost.md). The standby has not recovered, and gives way too.
The retired replica returns through `Partition.promote`, which marks its lane as damaged. It issues nothing until it has recovered, and that needs another site.
The site is left with one replica, at home and RECOVERING.
The tester saw another state, in which both nodes had the partitions and none had retired. By reading, the standby then cannot recover, `Retirees.isOutdone` needs a log that is ahead, and the agents follow the higher generation. Our test does not cover that state.

**Fix to try.** Let a retired replica keep its lane, which is whole, and issue from it while it is cut off, as it would have if the split had come before the fence. Only its log needs the recovery.
That is safe only if no successor has issued on those INDs or acknowledged new keys, so the sibling must first say that its try never ended. We have not tried it: the find came too late to check a change of the core.

**Test.** `GivenUpNodeTest.itsSiteAuthenticatesIfItIsCutOffAsTheNodeWakes` is expected to fail. It waits for the grant and then for the replica's return, so it rests on no fixed moment.
