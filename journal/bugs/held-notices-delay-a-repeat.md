# Notices that a route held back delayed the repeats of others

**Found by** an independent tester of the [fix for a lost bar](bar-is-lost-while-a-route-stands.md), on real processes. That fix brought it for IDRs. Withdrawals had it before.

**How it showed.** 1,500 phones of one MME were barred while their range was routed away. That MME refused one IDR of another phone, once. The repeat came after 63 s, in place of 1 s.

**Cause.** After a refusal, each shard sends that MME one notice of the kind a second, until one is accepted. Held notices took those turns, and were never written, so none ended the slow pace.

**Fix.** An agent now reports such a copy as `HELD`, and each replica then keeps its notice in a second line. That line ignores the MME's refusals, as first copies do, so a notice whose route has gone waits behind no other.

A notice that was parked while its MME was away has met no agent yet, and still takes one turn. Two turns come back for it, up to 100, and a refusal or a silence takes them away again.

**Rejected on paper.** A second line for every unwritten copy needs no new outcome. But a repeat that once meets a closed connection would then wait behind the held ones, or else a returning MME that refuses would get its whole backlog at full pace.

**Cost.** One more outcome in version 6 of the links and the log. An MME that is failing can get a short burst of repeats as held notices are discovered, and one copy of each held notice at full pace when the route goes.
While every relay has failed to deliver to an MME, both lines get one turn a second. A notice whose route has gone can then wait behind those that are still held, until the relay has carried that MME again. We took that for a further bug, but the notice that the relay missed goes on probing in the usual line, and its success ends the slow pace. `norOnceARelayThatHadLostItsMmeLeadsToItAgain` shows that.

**Tests.** `HeldNoticesTest`. Three cases failed without the fix, and the second also without the turns that come back. Another checks that an MME which refuses everything is still spared.
On real processes, with 1,500 held withdrawals, the repeat came after 1.2 s. Without the fix it had not come after 20 s.
