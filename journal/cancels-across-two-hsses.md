# Cancels across two HSSes

[One owner at a time](one-owner.md) ended 0.7.0's cancels of phones that had returned, by [cancelling nobody](bugs/change-of-hss-cancels-no-mme.md) across a change of HSS. Level 8 keeps the promise in both directions.

**Moving here.** The nodes store the MME of each routed ULA by IMSI, since the import comes later. The first ULR here cancels it by the usual rules. An outdated entry costs one needless CLR.

**Going back.** The report of a routed ULA owes a cancel to the MME that only we know. That CLR must not follow the ULA of a quick return, which any agent may relay.

| Way to keep that order | Verdict |
|---|---|
| Let the cancel rest, as 0.7.0 did | It only moves the race. |
| Hold the ULA until the nodes have it | The old HSS's next CLR would overtake it, unless its whole connection waited. Not built. |
| **Tell the nodes before the ULR leaves** | Chosen. If the cancel is under way, the ULR waits for its CLA. If not, we never cancel that MME, since the old HSS is about to know it. |

The agent's own replica lets a ULR pass at once unless its MME is registered here or owed something. If the nodes refuse, or say nothing for a second, the ULR leaves anyway.
So only the copy that the report's own entry authorises passes the route, and only if that report is under half a second old.

## Costs

None was measured.

- Each routed ULR takes a call to a replica, and up to a second if that hangs. The first from the MME that is registered here takes an entry too.
- Each routed ULR that changes the MME is an entry, also in a first migration.
- Each routed IMSI takes 16 bytes and a place in an index, which are never freed. Backups do not hold them.

## What cannot be known

- **A ULR that no node hears of.** It came before the MMEs were pointed at the agents, or its agent was cut off or killed. Refusing it would shut a range out just when it has fled from our trouble. To cancel every MME in its place would take 200 CLRs for each of 40 million phones.
- **A return through such an agent,** in the moment in which the parting CLR is on its way. That phone is detached once.

## Tests

`RollbackTest` catches the planted bug `routed-ulr-skips-the-wait`.
