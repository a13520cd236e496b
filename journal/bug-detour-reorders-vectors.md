# Vectors that took a detour left out of order (open)

No SQN repeats. A card refuses the late vector, which costs one resynchronisation. It needs two AIRs of one subscriber in flight from one MME.

**Found by** an independent tester, a model, on real processes. It came in with [detours](bug-full-disk-in-a-split-fails-airs.md), and was never released.

**How it showed.** A node was paused for 0.7 to 1 s, ran for up to 0.3 s, and was paused for 0.2 s. Vectors of another site then left one connection out of order on one IND, such as SEQ 580 after SEQ 638.

**Cause.** While an agent cannot reach a serving site, its own shard takes its AIRs there. Once it can, it sends them itself. One lane's answers then come back by two ways, and nothing orders them.

**State.** No fix has been tried yet.

**Test.** `DetourTest.vectorsLeaveInOrderAsTheAgentRegainsItsLink` is expected to fail.
