# Testers and second readers of 0.9.1

All testers were models that had not written the code. Each worked on real processes for 30 to 55 minutes, on two or three cores of a crowded machine, so their failed requests say little.
Each find has a note in [`bugs/`](bugs/), or a line in the [known issues](../docs/known-issues.md).

| Part | Finds | What held |
|---|---|---|
| A record against the promises, with two nodes a site | 7 | 175,000 requests and 36 faults: no SQN repeated, and no change or cancel was lost. Its checker caught 12 of 12 doctored records. |
| Cx, Sh, the relay and the border | 10 | 9,406 records of MMEs and S-CSCFs, through 4 kills and 8 splits |
| Backups, restores, nodes and upgrades | 6 | 27 procedures beside faults, with no violation in 57,688 requests. About 5,100 failed, most at removed nodes or in double faults. |
| The fixes of swaps, rights and commands | 7 | 80 swaps that 0.8.1 had left open; tenants' grants |
| The fixes of the feed, catch-ups, graves and INDs | 1 | 2,700 states of the feed; 9,156 vectors through hung, full, old and empty disks |
| The fixes of serving nodes and answers | 9 | 19 comparisons in a cluster mixed with 0.9.0 |
| The fixes of containment | 3 | 53,547 requests in 14 rounds of faults, of which 8,132 failed. The sites never differed. |
| The late fixes | 2 incomplete fixes, both open | 12 acknowledged writes through wipes and reboots in halts; 344 AIRs through three waivers; 3,000 registrations and 900 owed cancels through two restores |

Many finds of the testers of fixes were caused by those fixes.

## What the real 0.9.0 showed

The simulator's "0.9.0" runs today's state machine, so it cannot see a rule or a layout that has changed without a gate on the level. Only the real release showed these two, and both are fixed:

- Its data files did not open, since the layout of an entry that is set aside had changed. The fixture had been written by later code, and is now the release's own.
- A new chunk for AMFs made the one upgraded site differ in every partition, so it stopped serving.

So run `releases.rolling` and a mixed cluster with 5G after each change of the state. No test in CI has a running 0.9.0.

## Replaced tests that are not as strict

The second readers found the others as strict or stricter, mostly by reading.

| Test | What it lost | Since |
|---|---|---|
| `GarbageBudgetTest`, `ImsGarbageBudgetTest` | They had left CI. | Their budgets of allocation are back. [What survives](bugs/garbage-budget-follows-the-load.md) is counted elsewhere, in part. |
| `RandomRunTest` | The seed 8506 had moved to another release. No random run need have a retiree's return. | The seed is back. Scripted tests demand the return. |
| `RestoredFolderTest` | All its ULRs go to one site. | Open |
| `EarlierReleaseTest` | It does not demand that a backup names what 0.9.0 has set aside. | Open |
| `PoisonTest.restartsAtAnyMomentChangeNothing` | The partition may now wait, and the excuse rests on the product's own AWAITS_STATE. | Open |
| `PoisonTest`, the silent site | No case checks SQNs after a waiver, or a burial of 0.9.0 that throws. | Open |
| The random runs' check of verdicts | It leaves out a replica that says it is recovering. | Open |
| `AmfsTest.afterALossAPurgeExcusesNoAmf` | It no longer covers a restore. | Open |
| `FiveGCore` | Its AMFs reject no update below level 10. | Open |

The excuses in `SplitWatch` and `SplitLimits` for the fourth promise are as they were, but for the one for poisoned runs, which is narrower.
