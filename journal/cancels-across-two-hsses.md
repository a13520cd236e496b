# Cancels across two HSSes

[One owner at a time](one-owner.md) ended 0.7.0's cancels of phones that had returned, by [cancelling nobody](bugs/change-of-hss-cancels-no-mme.md) across a change of HSS. Level 8 mends that in both directions.

**Moving here.** The nodes store the MME of each routed ULA by IMSI, since the import comes later. The first ULR here cancels it by the usual rules. An outdated entry costs one needless CLR.

**Going back.** 0.9.0 [sends no cancel](#deleted-in-090). In 0.8.1 the report of another MME's ULR owed a *parting cancel*. That CLR must not follow the ULA of a quick return, which any agent may relay.

| Way to keep that order | Verdict |
|---|---|
| Let the cancel rest, as 0.7.0 did | It only moves the race. |
| Hold the ULA until the nodes have it | The old HSS's next CLR would overtake it, unless its whole connection waited. Not built. |
| Tell the nodes before the ULR leaves, and wait a second at most | Built and [undone](bugs/parting-cancel-hits-the-winner.md). |
| The same, but refuse a ULR that the nodes have not cleared | It would keep the order. But a range goes back when our nodes are in trouble, and 0.8.0 promises to route without them. Not built. |
| Send the old HSS a ULR in the former MME's name, so that it cancels by itself | If the phone's own ULR then fails, the old HSS names a wrong MME. Not built. |
| **Let the CLR ask every agent first** | Chosen. The CLR waits in a fault, and the ULR does not. |

An agent objects from the arrival of that MME's ULR until 2 s after the nodes have stored its report, by when every earlier copy has expired. An agent that agrees holds that MME's ULRs for the phone back, until it hears of the CLA or 12 s have passed.
An agent that restarts forgets its objections. So the cancel stores a hash of all agents' runs at the time of the ULR, and the votes must add up to it. A later ULR of another MME renews it.

A repeated report may be older than a registration here. It ends one only if every agent says that it has had the route since before that ULR, which needs no common clock.

## Which routed ULR is the later

Level 8 went by the agents' times of day alone. So a clock that was 8 s fast outranked every ULR of the next 8 s at another agent, and the phone's real MME kept its context.
From level 9 on the log decides where it can: a ULR that reached its agent after the last report was stored is the later. Each entry already has that index, so no format changed. The clocks are left with ULRs that overlap, and with reports that had to be repeated.

For a repeated report the nodes could be told its age, but each phone would then need a second index, of its ULR's arrival. Keeping both MMEs and cancelling both needs a second place a phone. Neither was built, and `RollbacksTest` has the case as an expected failure.
The simulator's agents share one time of day, so only that test catches the planted bug `fast-clock-names-the-former-mme`.

## Costs

None was measured.

- Each routed ULR is an entry, also in a first migration.
- Each routed IMSI takes 21 bytes and a place in an index, and twice that after a rollback. They are never freed, and backups hold neither them nor parting cancels.
- A parting cancel takes a round trip more, and three messages for each other agent process.
- A phone that returns through an agent which was cut off between its vote and the CLA gets 3004 for up to 12 s.
- Each routed ULR takes its process's lock several times. A thread keeps up to 131,072 reports.

## What cannot be known

- **A ULR that no node hears of.** It came before the MMEs were pointed at the agents, or its agent was cut off or killed. Refusing it would shut a range out just when it has fled from our trouble. To cancel every MME in its place would take 200 CLRs for each of 40 million phones.
- **Whether a silent agent has relayed a return.** To the others, a dead agent and one that is cut off look the same. To that agent, being cut off looks like the death of all nodes, in which it must route. So any CLR that leaves without its word can hit the winner.
  For the same reason an agent routes as soon as it starts, though its last run may have agreed to a CLR that is still stuck on its way.
- **Which of two ULRs came later,** one here and one routed, while the agents' routes differ. [Neither MME is cancelled](bugs/raced-report-cancels-the-winner.md).

## Deleted in 0.9.0

The ballots kept one hole, named above: an agent that restarted while the CLR was stuck relayed the phone's return, and the CLR detached it. They also refused routed ULRs, which must not depend on us.
All that bought an earlier end to an unused context. The ULR was the old HSS's, and the rollback's Reset makes the former MME ask again before it serves the phone. So the parting cancel went, with the ballots.

The state machine's rules did not change, so no level was needed. Only a report that bears a roster owes a parting cancel, and today's agents send none. The next ULR here still cancels the MME that was left, by the usual rules.

| What 0.8.1 leaves or does | Today |
|---|---|
| A stored parting cancel, or a report that owes one | The replica that gets its copy logs it as accepted, and sends nothing. |
| Its node gives our agent one | The same, at the agent. |
| Its agent asks for our vote | We vote no, since we no longer remember returns. Silence would leave the other voters holding ULRs back until the ballot's end. |

Dropping them all at the rise to level 9 was weighed. It would have needed a second set of rules, and a guard for the time before the rise as well.

## Tests

`RollbackTest` catches the planted bug `ulr-elsewhere-owes-a-cancel`, which sends a stored parting cancel.
