# The simulator's sweep for 0.9.1

`hss simulate --seeds 1000..4000` on commit 57d77bd7a ran 44 simulated hours, and 5 of 3,001 seeds failed. A seed replays only on that commit.

| Seed | Failure | What we know |
|---|---|---|
| 2681 | A partition never serves again, even once its bug is cured | [The product's fault](bugs/suspension-meets-an-embargo.md), which is fixed. |
| 3787 | A report of a full memory gets 2001 where the model allows none | [The model's fault](bugs/model-misses-a-cut-off.md), which is fixed. |
| 1225 | A site fails 13 of 61 AIRs in a split | A partition was halted by entries without a key, and three subscribers got 4181 at all sites. Until now the checker excused every AIR of a poisoned run. Not traced further. |
| 2377 | A replica that is cut off sends an AIR away | Not traced. Two seeds of earlier commits failed the same check. In one, the node still waited for its links 3.9 s after its start. |
| 1876 | A ULR gets 3004 at the run's end | A CLR to that MME left in the same millisecond, just after a write. That is probably the documented wait behind a notice, which `Ending` does not allow for. |

A tester also made the timeouts of three phones' notices throw 0.3 or 1 s apart. One then ran inside the entry of the verdict, and all three sites stayed halted in 14 of 24 tellings, against none of 12 with one phone.
The cure would be to end no copy in that entry.
