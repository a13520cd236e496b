# Review of the tests that were replaced for 0.8.1

A model that had written none of these changes read them. It ran the tests that it changed and the audit's own, but no campaign or drill.

## Tightened

| Test | What was loose | Now |
|---|---|---|
| Expected failures outside the simulator | Any failed assertion counted as the known bug. | Each names its message with `@FailsOnlyWith`, and `FailsOnlyWithTest` refuses one that does not. The annotation has a module of its own, since the launcher's build compiles no tests. |
| `LostNodeTest.aStandInKeepsThePartitionThroughAPowerCutAtBothSites` | It rightly needs an operator, since those nodes cannot tell an old image. But no expected failure showed the same wait beside a stand-in that has run on. | `aRebootBesideARunningStandInNeedsNoOperator` does. |
| `SimSwapTrapsTest.aSuspendedSiteOutwaitsTheSlowestLinks` | No case was left of a frozen node whose links are cut. | It has cuts of 1.5 and 2.5 s. Those over 3 s are the limit. |
| `OutdatedClusterFileTest` | It ignored whether the node started. | The start must succeed. |
| `eachPhoneHasTheLastMmeThatTheBackupSaw` | A phone with no MME on both sides passed. | Each must have one. |
| The drills' calls in a calm | Any number of swaps could time out, unreported. | Each swap may do so once, and is counted. A doctored record shows that a second time fails. |

## Right as they are

| Change | Why |
|---|---|
| `SickTargetTest` marks its target as leaving first. | The file is refused otherwise. The held request and the total time are the same. |
| A lone node may wait 3 s after a long absence. | The story holds both ends of the wait, and the simulator measures the absence itself, where it used to take the node's word. |
| A reboot in the first minute of a loss waits for a waiver. | It demands the refusal, the awaited site, and service after the waiver. |
| The stories of long stalls, of a stand-in in a split, and of hung connections | They kept their assertions. |
| `BorderTest` | Unknown IMSIs now pass for no partner, where one was allowed. A hub that only logs must leave its line in the log. |
| `TwoFoldersTest`, in place of two stories of unnoted restores | Its random histories have both kinds of restore. They always name the other folder, so they say nothing of an operator who does not. |
| A cut line of 0.7.0's ledger, and a restore that was given up | Both now demand a question to the operator, and that a plain restore gets none. |
| The audit's reasons, numbers in doubt, overloads and Cx; `RandomRun`, `VolteRun`, `ReadBudgetTest`, `OtpPeer`, `TsharkTest`; the drills' patience | Each is stricter. |
| The audit's LIRs and late reports | They follow the new rules exactly once the upgrade is finalized. |
| The audit's 503 beside a silent site | It is looser, as the promise is. The call must have waited, and must have taken effect. |
| The audit's lost RTR, its PUR at a restarting site, and its ULR behind one that a lost cancel held | They are looser, but each has the cause of a listed case, and needs its reason and its time. |
| `VectorCheck` counts a quick AIR in a stall as a possible failover. | A trace showed such failovers, and a test holds both edges. |

## Still looser than the promise

The simulator excuses a node's AIRs for the whole 3 s after a long absence or its first start, though a link ends that wait. Only `SimSwapTrapsTest.aLinkEndsThatWaitEvenIfItIsCutBeforeAnOwnerHasAnswered` holds that.

## A second review, of 0707d0a8 to 30ef92e5

Another model that had written none of these changes read them. It replayed no seed of the sweeps, and ran no planted bug.

| Tightened | What was loose | Now |
|---|---|---|
| `Ending` | Two plain subscribers could be refused once after any CLR. | A deletion must have been sent, and another MME must have the phone. |
| `ClockJumps` | Any PUR that met any jump could be lost. | The jumps must date it to within 0.5 s of its own MME's ULR. |
| `SplitLimits` | The wait for keys excused every result but 3004, even silence. A successful AIR also marked its site as disturbed. | It excuses only 4181, and a success marks nothing. |
| `Salvage` | A waived home could serve if a stand-in had the better copy. | No node of that site may. |

| Right as it is | Why |
|---|---|
| `Ending`'s refusal after new keys, or just after the CLR | The limit names new keys, and the manual the 0.1 s. The retry must succeed. |
| An answered dial, half the give-up time, and a sibling's keys | The manual stated each already. |
| An SRR's abandoned try, and an agent without shards | The first costs a spare alert, and only while the SRR is open. The second was the model's mistake. |
| `RevokedSimTest`, `RollbackTest`, `RacingWritesTest`, `GivenUpNodeTest` | Each had relied on the bug, and its new form demands the fix. |
| `AtomicSwapTest`, `RestoredRowsTest`, `OpenProvisioningBugsTest` | They now take the product's own path, and assert as much or more. |
| `RoundsBesideSwapsTest` | Nothing promises that the first round is whole. It demands whole rounds amid swaps, whose lack was the bug. |

The new limits each rest on two histories that look the same: a former holder's keys, the three waits beside a suspended site, a single file's repeats, a lost subscriber's keys, and a silent agent in a rollback. We read those arguments, and found no gap.
The limit on the order of writes became narrower. That a new SIM waits for every listed MME after a restore is the cost of a fix.
One new corner case was a weaker promise, and is now [a known issue](bugs/restart-at-a-lone-site-fails-airs.md).

Still looser than their causes:

- After a loss, `CutOffUnlocated` lets any write detach a restricted customer, even one that was refused or took nothing away.
- A replica counts as behind while it lacks keys that any shard has ever announced, even one that it could not hear.
- `ProbationTest`'s random stalls get their 30 s from the third pause on, where the manual forgives one. Only regular stalls keep the old bound.

The tighter `Salvage` failed seed 30 on top of 8d8c1df4, and passes now only since later changes shifted that seed's draws. In its trace, two waived nodes exit, and the third then rebuilds a partition of its own from the other sites.
That looks lawful if a sibling's disk kept the waived copy, which the run ended too soon to show. So the check may now be too strict.

## A third review, of 30ef92e5 to b92ef7a9

A third model that had written none of these changes read the lines that they replaced in existing tests. It did not review the changes to the checkers, or replay seed 30, so the doubts above stand.

| Change | Verdict |
|---|---|
| `HomeNetworkTest`, `MigrationTest`, `TableOfMmesTest` | Each expected failure now demands the fix. The test of a failed text's report had relied on the bug. |
| `RollbacksTest`, `CopiedFolderTest`, `RestoredCancelsTest` | Each keeps its old cases, and asserts more. |
| The agent's `Rig` | It keeps an agent's plain reports of `homePlmns` apart from its other calls. A test that demands no calls does not see those, unless it checks `homes` too. |

It also replaced one assertion. `OutdatedFileTest.droppedNodesThatReturnLoseNoChange` demanded that an SRR fails, which nothing promises. In 1 of 456 other tellings it was served, and named the right MME.
Only the two dropped nodes served then. They were still the partition's majority, and their successors had no replica. We did not trace the SRR's way to them.
The test now demands that no other node serves, and that any answer names the last MME.
