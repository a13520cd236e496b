# Cancels across two HSSes

[One owner at a time](one-owner.md) ended 0.7.0's cancels of phones that had returned, by [cancelling nobody](bugs/change-of-hss-cancels-no-mme.md) across a change of HSS. Level 8 mends that for a range that moves here. The rule is that only a ULR which we serve owes a cancel, since only then do we order the CLR against the ULA of a return.

**Moving here.** The nodes store the MME of each routed ULA by IMSI, since the import comes later. The first ULR here cancels it by the usual rules. An outdated entry costs one needless CLR.

**Going back.** We cancel nobody, and that bug is open. A CLR must not follow the ULA of a quick return, which any agent may relay.

| Way to keep that order | Verdict |
|---|---|
| Let the cancel rest, as 0.7.0 did | It only moves the race. |
| Hold the ULA until the nodes have it | The old HSS's next CLR would overtake it, unless its whole connection waited. Not built. |
| Tell the nodes before the ULR leaves, and wait a second at most | Built and [undone](bugs/parting-cancel-hits-the-winner.md). |
| The same, but refuse a ULR that the nodes have not cleared | It would keep the order. But a range goes back when our nodes are in trouble, and 0.8.0 promises to route without them. Not built. |

## Costs

None was measured.

- Each routed ULR that changes the MME is an entry, also in a first migration.
- Each routed IMSI takes 16 bytes and a place in an index, which are never freed. Backups do not hold them.

## What cannot be known

- **A ULR that no node hears of.** It came before the MMEs were pointed at the agents, or its agent was cut off or killed. Refusing it would shut a range out just when it has fled from our trouble. To cancel every MME in its place would take 200 CLRs for each of 40 million phones.
- **Which of two ULRs came later,** one here and one routed, while the agents' routes differ. [Neither MME is cancelled](bugs/raced-report-cancels-the-winner.md).

## Tests

`RollbackTest` catches the planted bug `ulr-elsewhere-owes-a-cancel`.
