# Vectors that took a detour left out of order

**Fixed.** No SQN repeated. A card refused the late vector, which cost one resynchronisation. It needed two AIRs of one subscriber in flight from one MME.

**Found by** an independent tester, a model, on real processes. It came in with [detours](full-disk-in-a-split-fails-airs.md), and was never released.

**How it showed.** A node was paused for 0.7 to 1 s, ran for up to 0.3 s, and was paused for 0.2 s. Vectors of another site then left one connection out of order on one IND, such as SEQ 580 after SEQ 638.

**Cause.** While an agent cannot reach a serving site, its own shard takes its AIRs there. Once it can, it sends them itself. One lane's answers then come back by two ways, and nothing ordered them.

**Fix.** An answer with vectors names the site that issued them, their IND and their first SEQ. The agent asks again if it has passed on a higher SEQ of that subscriber and IND since the attempt began.
It thus drops only vectors that the card would refuse. It tracks only other sites' vectors, since its own site's have one way, and forgets them once no older call is open.

A tester of that fix showed that it missed the steps of a walk, which every site issues on IND 30: 69 of 1,823 were refused. Our own site's are now tracked too, and `soIsOurOwnSitesStepOfAWalk` failed without that.

**Designs that were dropped** before they were written.

- Having the shard drop a detour's answer once the agent's heartbeat says that it reaches the site. The agent uses its link before that heartbeat arrives.
- Dropping every detour's answer while the direct link is in use. That delays other subscribers' AIRs, some beyond their deadline.

**Cost.** Such an answer is 10 bytes longer, in link version 6. An overtaken AIR takes one more round trip, and is refused as busy if it has no time left.
An AIR that another site serves takes an entry in a map at the agent. The effect on throughput was not measured.

**Tests.** `DetourTest.vectorsLeaveInOrderAsTheAgentRegainsItsLink` failed in 11 of 12 tellings without the fix. `VectorOrderTest` has the rule's cases.
In one run of the tester's script before the fix, cards refused 442 of 24,324 vectors. In one after it they refused none of 23,982, and no AIR failed.
