# A backup can hold half of a SIM swap

Open. `WholeRestoreTest` covers the parts that are mended. No test covers the loss itself.

A backup reads its rows at different times, over 80 s to 70 minutes at 40 million. A swap writes two rows, and its last step clears the old SIM's number and plan.

We swapped 300 SIMs during a backup of 200,300, restored it into another lab, and repeated each swap as the manual says. Each pair had one early and one late row, which is the worst case.

| Old SIM in the backup | New SIM | Swaps | The restore | The repeat | Now |
|---|---|---|---|---|---|
| Swapped | Has the number | 96 | Right | 200 | The same |
| Swapping, with the number | Has the number | 10 | Named the old SIM, and took its number | 409 | The old SIM keeps the number, and the repeat ends the swap. |
| Active, with the number | Has the number | 95 | The same. The old SIM, which may be stolen, has service. | 409 | **Open** |
| Swapped | In stock | 99 | Said nothing. The number and the plan are in neither row. | 200, and did nothing | **Open**, but the repeat gets 409. |

A new SIM that was not in stock still gets the empty 200, since it looks like the end of a swap without a number. An export reads rows in the same way.

## What would mend it

Neither has been tried.

- The backup reads both SIMs again for each swap that ran meanwhile, and the later rows replace the earlier. Restores and exports then have to bear an IMSI that comes twice.
- A swapped SIM remembers its number and plan, and the new one its predecessor. A repeat can then finish from either half.

A restore could name each swapped SIM whose successor has no number. But such pairs also arise in ordinary use, so every large restore would exit 1.
