# A backup could hold half of a SIM swap

Fixed: backups and exports now [end at one moment](../backup-cut.md). `SwapsBesideABackupTest` failed before. The table shows the earlier state.

A backup read its rows at different times, over 80 s to 70 minutes at 40 million. A swap writes two rows, and its last step clears the old SIM's number and plan.

We swapped 300 SIMs during a backup of 200,300, restored it into another lab, and repeated each swap as the manual says. Each pair had one early and one late row, which is the worst case.

| Old SIM in the backup | New SIM | Swaps | The restore | The repeat | After a first, partial fix |
|---|---|---|---|---|---|
| Swapped | Has the number | 96 | Right | 200 | The same |
| Swapping, with the number | Has the number | 10 | Named the old SIM, and took its number | 409 | The old SIM keeps the number, and the repeat ends the swap. |
| Active, with the number | Has the number | 95 | The same. The old SIM, which may be stolen, has service. | 409 | The same |
| Swapped | In stock | 99 | Said nothing. The number and the plan are in neither row. | 200, and did nothing | The same, but the repeat gets 409. |

An export read rows in the same way.

A restore could name each swapped SIM whose successor has no number. But such pairs also arise in ordinary use, so every large restore would exit 1.
