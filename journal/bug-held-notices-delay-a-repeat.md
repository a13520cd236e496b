# Notices that a route holds back delay the repeats of others

**Open.** No fix was tried.

**Found by** an independent tester of the [fix for a lost bar](bug-bar-is-lost-while-a-route-stands.md), on real processes. That fix brought it for IDRs, and stays, since a late bar is better than a lost one. Withdrawals had it before.

**How it showed.** 1,500 phones of one MME were barred while their range was routed away. That MME refused one IDR of another phone, once. The repeat came after 63 s, in place of 1 s.

**Cause.** After a refusal, each shard sends that MME one notice of the kind a second, until one is accepted. Held notices take those turns, and are never written, so none ends the slow pace.

**Left to try.** Giving a turn back when its copy is unwritten would shorten the wait to a round trip for each held notice. Ending it needs the nodes to know which notices are held, and to be told when the route goes.
The Reset of a range that has gone back drops its held notices.

**Test.** `HeldNoticesTest` is expected to fail.
