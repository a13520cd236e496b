# Cancels across two HSSes

[One owner at a time](one-owner.md) ended 0.7.0's cancels of phones that had returned, by [cancelling nobody](bugs/change-of-hss-cancels-no-mme.md) across a change of HSS. Level 8 mends that in both directions.

**Moving here.** The nodes store the MME of each routed ULA by IMSI, since the import comes later. The first ULR here cancels it by the usual rules. An outdated entry costs one needless CLR.

**Going back.** The report of another MME's ULR owes a *parting cancel*. That CLR must not follow the ULA of a quick return, which any agent may relay.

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

## Tests

`RollbackTest` catches the planted bug `ulr-elsewhere-owes-a-cancel`.
