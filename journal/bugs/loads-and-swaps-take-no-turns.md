# Loads and swaps take no turns

The first two cases are **fixed**, and were never released. The third is **open**. Nothing is lost, and the refused request can be repeated.

**Found by** independent testers of writes and of restores, both models.

| How it shows | Cause | Test in `RacingWritesTest` |
|---|---|---|
| A PATCH gets 503 if a load's row of its subscriber arrives 5 ms later: 16 of 16. | The PATCH waits out its announcement, and a row waits for nobody. | `aLoadsRowWaitsForAnEarlierWrite` |
| A swap gets 503 if it arrives 50 ms after a PATCH of its old SIM: 12 of 12, against 1 of 12 on 0.8.0. | A swap is dated by the log's index at its arrival, so it yields even to a lower stamp. | `aSwapFollowsAnEarlierWrite` |
| A swap that waits for a backup's break gets 503 after a bar that arrived 1.5 s later: 7 of 9. | A swap announces nothing, so the bar passes it. | `aWriteFollowsASwapThatWaitsForABreak` |

**Fix.** A row and a swap's first steps carry their age beside their stamp. They are deferred while an earlier single write waits. They then pass the single writes that have a lower stamp and, by the replica's own clock, arrived no more than half a second after them (`WriteTurns.follow`). That is the rule of a single write that has lost a race.

Since [writes take no turns](../writes-as-intents.md), a row or a swap waits only in its own agent's queue, and passes lower stamps as any write does.

**Cost.** A row's entry has 8 more bytes. A row or a swap can wait up to 3.5 s for a write whose body stalls.

**What lost, on paper.**

- Dating a swap anew after its break lets an abandoned swap undo an acknowledged write.
- Letting rows and swaps pass every lower stamp trusts stamps alone. They mislead while an agent has yet to hear the cluster's time.
- An announcement of the swap lapses after 3.5 s, and a break can take 15.

**What a fix could be.** A swap holds its SIMs in its agent's queue until it is decided.
