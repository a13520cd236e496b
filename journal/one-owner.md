# Migration: one owner at a time

0.7.0 tried to act for a range while the old HSS had it. It cancelled the MME that a phone had left, and copied the old HSS's waiting list. Both needed our nodes to know what the old HSS had just done,
and routed requests must not wait for our nodes. Three bugs stayed open: [a parked cancel](bugs/parked-cancel-hits-a-phone-of-the-old-hss.md) and [a fresh one](bugs/rollback-cancels-a-quick-return.md) hit phones that had returned,
and [served centres filled the list](bugs/served-centres-fill-the-list.md). Each earlier fix had added a timer or a queue: repeated reports, a rest of a second, and a hold of two more.

Now we do neither. What is left to decide is the fate of a cancel that is owed when the route comes. None of this was measured, since none is on the way of a request that we serve.

| Option | Verdict |
|---|---|
| The agent reports it as accepted | A mistyped route would lose a whole network's cancels. [That has happened](bugs/cancel-after-a-mistaken-route.md). |
| Hold it for as long as the route stands | It goes out when the range returns, weeks later, and may hit a phone that is there again. |
| **Hold it, and let the rollback's Reset list it and drop it** | Chosen. The Reset already needs every agent to have the route. |

`hss reset --drain` comes before the route, since afterwards nothing can be sent. It waits only for the cancels that it first saw: under traffic, some cancel is always on its way.

The list is read before the Reset, and is not the release's answer. A lost answer would lose the list for good, and every agent repeats the release.
A cancel that an operator causes between the two is dropped unlisted. So is a withdrawal when the old HSS accepts that phone's ULR, as in 0.7.0.

We first meant to drop the report of the old HSS's ULA altogether. It stays, as one try, because it ends a stale registration when a route is taken out with no Reset. It owes nothing any more.

## What was given up

Level 8 [tried to bring the first of these back](cancels-across-two-hsses.md), and failed.

- The MME that a phone leaves between the route and the Reset keeps a context that nobody uses, until its own timers end it.
- If a report is lost and the route is taken out with no Reset, a held cancel can detach a phone once. 0.7.0 repeated the report, and so avoided that unless the agent had restarted.
- Centres that wait at the old HSS are never alerted by us. The manual already had the operator make them retry.

## The level

The agent's part needs none: `HELD` is in 0.7.0's links. The two changes to applying an entry begin at level 7, and the earlier rule stays in `Rollbacks` for replay.

## Tests

`RollbackTest` plays an old HSS in the simulator, beside a split. It catches `cancel-ignores-the-route`, `release-keeps-a-cancel` and `ulr-elsewhere-owes-a-cancel`.
The random runs have no old HSS, so their model does not know these rules. `RollbackCommandTest` runs both kinds of rollback on real processes.
