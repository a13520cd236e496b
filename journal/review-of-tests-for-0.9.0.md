# A second reading of the tests that changed for 0.9.0

A fault test's limits, timing, workload and seed are not changed to make it pass. One that is wrong is replaced with one as strict, and someone who did not write the change checks that.
The reader here is a model that wrote none of the changes. It read the changes from 0.8.1 up to commit 28925497 in the simulator, the checker, the tests of Raft, the node and the client, and the API's tests of writes.
It did not read `RollbackTest` or `RightsTest`, which had another reader, and it ran no planted bug. What this reading itself changed has had no second reader.

## Weaker

| Test or check | How | What was done |
|---|---|---|
| `SplitWatch` and `SplitLimits`, at a site of one node | They excuse 3 s without vectors after a downtime of 6 s, where 0.8.1 had 30 s. The product [got worse](flapping.md#the-floor-of-75-s), and the check of promise 4 was changed to match. After 10 s down, an AIR that came 0.2 s after the start was refused, and one at 1.2 s waited 1.8 s. After 5 s down both were served. | It is a known issue, with an expected failure in `OpenSplitBugsTest`. The random runs still excuse it. |
| The same, for a node that was cut off before it stopped | It is held to 30 s only if it had announced that it was cut off. So its silence buys the excuse. | A story demands its vector, whatever it announced. The random runs are unchanged. |
| The same, after a withdrawal | The node's own announcement bought 3 s. | The run must also have paused that machine, moved its clock, or slowed or hung its disk. Any earlier time counts, so this is still loose. No planted bug shows the difference. |
| `SplitWatch`, with `trustDisks` | Three seeds failed once a rebooted node stopped authenticating beside a silent sibling, and the check was given an excuse. That rests on the run's faults, and without the option such a node refuses too. But a machine that never rebooted also has it until its first SRR, and so does one whose sibling the product has stopped. | Open. The manual has it as a corner case. |
| `RacingWritesTest` | It demanded that nine writers at three sites are all stored. Its successor passed even if all were refused. The 503 is a [chosen cost](writes-as-intents.md#a-write-is-one-entry-and-takes-no-turn), but it is listed as a bug and had no test. | The old story is back, as an expected failure. Its successor demands a stored write. |
| `SickHostTest.itsSiblingServesWithinTenSeconds` | It is new, but gave long stalls 11 s under that name. | At 10 s, two of those three cases fail, and are expected failures. They keep their run at 11 s under a true name. |
| `GivenUpNodeTest.itsSiteAuthenticatesIfItIsCutOffAsTheNodeWakes` | Two stalls and a ULR were added, so that it still reaches the return of a retiree. The plain story was lost. | That is back, with the cut at five distances from the waking. It passes. |
| `AbandonedWritesTest` | The played node refused any stamped write, so a write that lied about its age would have passed. | It must state an age of 600 ms. That passes. Its stamp's value is still unchecked there. |
| `AtomicSwapTest` and `SwapModel` | The model is unchanged, but no longer sees what a user gets. A bar of the old SIM had to hold at the new one. Now it need only be stored on the retired one, since the API's routes pass it on, and the simulator does not run those. `WritesTest` tries one such write at a time, on a played node. | **Open.** Nothing here races several writes with a swap through the routes. |
| The model's `EndHold` | Once a customer's first report is 70 s old, any later hold may end at once. No hold has to end; only `MessageWaitingTrapsTest` demands that. | Open. An early end names the right MME. |
| `Upgrade.onHealed` | The operator now upgrades the rest of a mixed site, 15 s after the repairs, whether or not a move waits. That matches the changelog, but would hide any other wait of a mixed site. | Open. |
| `WriterTest`, deleted | Its turns are gone. Its case below level 7 covered a guard that is still in `Writer`. | Open. No supported upgrade reaches that guard. |
| `move-keeps-its-epoch`, deleted | Its line is still in `Epochs`, for logs and nodes of 0.8.1. No simulated host releases a replica any more, so the simulator tries no move of 0.8.1 beside this release. | Open. |

## The four checks that excused too much

| Check | Verdict | As strict as the promise? |
|---|---|---|
| `LostLocations` | Stricter. The product's epoch can now only take an excuse away. | Nearly. Two rebuilds at once count as a loss, and the product begins those. |
| `SplitWatch` | Stricter for a replica that has given vectors behind a cut, and weaker as above. A call from before the announcement may now be given back, which is sound, since its repeat is checked. | **No.** A lag that a replica announces before it stops still buys 3 s. One that neither announces a cut nor ever gives a vector behind it is not bound. |
| The simulator's `Mme` | Stricter. | Nearly. A fault anywhere in the cluster counts, and so does a link that the product itself has closed. |
| `VectorCheck.mayHaveTurnedBack` | The method is unchanged, and rests only on what clients saw. What it excuses is far narrower, and four new tests show each bound. | Nearly. An answer that is slow with no fault still counts, and a new epoch lifts the bound by the gap in SEQs. |
| `Salvage` | Stricter. It reads the disks and the files aside, compares terms, and has a story for the failing seed's case. It no longer asks who serves, which was no part of the rule. | Yes, for the site's best log. It still asks the other sites whether the waiver took effect. |

## The rest

| Verdict | Tests |
|---|---|
| Stricter | `StandInIndsTest`: the overflow's story passes unchanged. `SqnLimitsTest`: its story needs a split now, and `LoggedIndsTest` demands a fresh vector without one. `HeldVectorTrapsTest` and `OpenProvisioningBugsTest`: three expected failures pass. `StandbyTest`: 1.5 s for 2.8 s. `SickHostTest` takes over a story of `OpenHealingBugsTest`. `LaneTest`, `RandomRunTest`, the new faults, and `CutOffUnlocated`. |
| As strict | `RandomRun` waits 2 s more, and for a pause that the run itself has made; its 30 s for the data are unchanged. `Ending` excuses one refusal on the MME's own doubt, and the repeat must succeed. `ImsCheck` moved into `HolderCheck`. `CardTrapsTest` needs an AIR before its count, and still demands exactly one epoch, though its move now waits for the disk. |
| As strict, with only names or calls changed | `LaneTrapsTest`, `MoveTrapsTest`, `EntryLogTest`, `TransferTest`, `Trio`, `IndSlotsTest`, `NeighboursTest`, `BulkLoadTest`, `AdminServerTest` and `EarlierReader`. The stories before finalizing stay at level 7, so level 8 is left mostly to the random runs. |
| Gone with the release of a replica | One story each of `SickTargetTest` and `LastCopyTest`, `move-leaves-the-slots` and `probation-moves-through-a-split`. |
| Gone with turns, and with swaps that agents drove | Two cases of claims in `RacingWritesTest`. The swaps before finalizing in `AtomicSwapTest` and `WritesTest`, which now get 503. `aBarThatWasReadByNumberStays`. `swap-drops-a-late-bar`, `swap-is-called-off-blindly` and `swap-reserves-in-vain`, for which `swap-locks-nothing` and `write-ignores-a-swap` stand. |
| Gone with the upgrade from 0.7.0 and 0.8.0 | Those seeds now begin with 0.8.1. |

The planted bugs that were edited plant the same faults in moved code, but for `ulr-elsewhere-owes-a-cancel`, which followed the rollback's new rule.

## Two arguments that no fix is possible

### A full spill: refuted

[The argument](spill-of-the-ring.md#what-is-left) says that the node must answer, and can record the slot nowhere. Neither remedy below was built.

- **Keep the table itself beside the witness.** It already takes 20 bytes a subscriber of the same machine's memory. Mapped from a file there, and allocated as rows are added, it outlives the process and can never overflow. It takes no more memory, and ends the ring and the spill. A lack of room then shows when subscribers are added, as any lack of memory does.
  Reserving the spill does the same for 16 more bytes, which the argument admits. That is a price, and no proof. The file system must be large enough, and the AIR's speed on such pages is unmeasured.
- **Refuse.** Where promises 1 and 4 collide, 1 wins. A lane that has changed halves unseen could give no vector until its siblings answer, as one on a trusted disk now does. That trades refused vectors for refused AIRs, so the first remedy is the better one.

The case stays a known issue, and must not become a limit.

### A false word on both sides of a cut: confirmed

Site c is dead, and a cut leaves a1 with b2, and b1 with a2. Take the run in which b1 and a2 are really gone, and the operator says so. The first pair must go on, or no order could ever end that wait. The same holds for the second pair in the mirrored run.
In the run with both orders and all four alive, each pair gets exactly the messages of its own run. So both go on.

| Attempt | Why it fails |
|---|---|
| Only one of the two pairs may ever go on | The other then waits for good beside hosts that are really dead. Its way out is a restore, on the same word. |
| A lease that a node loses without its peers | It must be renewed by someone whom both pairs need, and the only candidate is dead. |
| Number the cluster files, or sign the orders | Neither pair hears of the other's. One shared admin folder would stop a slip, but not an operator with a copy on each side. |
| An arbiter at a fourth place, or switching hosts off through their management ports | That works while it can be reached, but is outside the three sites. Once it is lost too, the same word is needed. |

So the [limit](../docs/development/limits.md#lost-nodes) holds for a cluster of three sites. No test plays it.

## The last changes

Another model read the tests that changed after 28925497, and ran none.

| Test | Verdict |
|---|---|
| `TakeoverTest` on lossy links | Weaker: its demand that the term stays became an expected failure, which any number of takeovers met. The passing test now allows one. |
| `LoggedIndsTest` | Slightly weaker, since a reboot had become conditional. The first case has it again. |
| The model's `ReportOfATry` | Weaker, and open: a waiting centre's later report may hold texts or not, at any time. It should be bounded by the 70 s. Directed tests cover both outcomes. |
| `SeparateLedgersTest` | Stricter on single files. Open: it no longer restores a folder from one ledger that its follower was given. |
| All others | As strict, or stricter |

`ProvisioningTest.racingProfileWritesLeaveOneWinnerEverywhere` then failed in a full run, with a 503. Its message was not recorded, but by reading, the later write had passed the earlier, as it can since agents [take no turns](writes-as-intents.md).
The test now accepts that one refusal in place of a 409, and demands that the profile which stands is an acknowledged write's. That is weaker on refusals, and the refusal is a known issue. Since the turns came back, it accepts no 503 again.

## The flat request path

A third model read the existing tests and checkers that changed after cfb3f76f, and wrote none of them. In `verify/load` it read the tests and the code that checks answers, but not the relays or the sockets. What it changed has had no second reader.

| Test or check | Verdict | What was done |
|---|---|---|
| The full spill's story in `StandInIndsTest` | Weaker. It had demanded a vector, and came to demand none, so a refusal became a limit. | One story demands that no vector is stale. The old demand is back as an expected failure, and a known issue. |
| `SplitWatch`'s excuse for later keys | Weaker. It rested on announcements alone, and held even if the other sites were dead. | It needs a caller's write that the replica may have missed, and a running node in reach. |
| `Outages`, a lost disk beside a reboot | Right, but any earlier reboot counted, whenever the product said that it was recovering. | A reboot counts until its site is first seen recovered. |
| `ReturningSitesKeysTest` | The story that it took over had site c down for 5 s before the change of keys, and got 7. Its demands are stricter. | It has 5 s again, and passes. |
| `SickHostTest.aNodeStaysIfItsSiblingHasNoRoom` | As strict. The added second follows the assertion, and lets a withdrawal begin before the ending. The story passed without it too. | It also demands that withdrawal. |
| `TakeoverTest.norDoTheyMoveTheOwner` | Its workload changed: a stall of 130 ms makes it fail whatever the draws. It is an expected failure, and the passing test's bound of one takeover stands. A stall of that length is a takeover by design, so a cure for random loss alone would not show here. | Nothing |
| `writersAtSeveralAgentsOnlyEverYield`, deleted | The same race must now store every write. | Nothing |
| `TornCopyTest`, `ProvisioningTest` | Stricter. The export must have each number once, and no 503 is accepted. | Nothing |
| `LostHistoryTest.withLogOf` | As strict. It must damage the spool too, or nothing would be lost. | Nothing |
| `FlushWatch` | As strict in kind. A slot counts as flushed once both threads are idle, so it is excused for one more thread's work. | Nothing |
| The simulated disk's capacity | The limits are unchanged, but the spool takes none of that room, and no write to it finds the disk full. | **Open.** The simulator cannot show a spool that uses up a disk. |
| `verify/check` | As strict. A subscriber is packed into a word only with nothing open, owed or in doubt. The cards' shortcut skips only checks that cannot fail, and a deferred call keeps its own count of stalls. | Nothing |
| `verify/load` | As strict, with one more planted bug, and all of them behind relays too. A remembered outline is used only if every header matches. | Nothing |
| `CheckpointsTest`, `EntryLogTest`, `BehindRelaysTest`, and the former expected failures of `ReplicaTest`, `InsistentCancelTest`, `RestoredImsTest`, `RacingWritesTest` and `StandInIndsTest` | Stricter. The old cases keep their limits. | Nothing |
| `CallsTest`, `ReadBudgetTest`, `DigitsTest` and the bridged channel's test | The first three moved with their classes. The last went with the bridge, so no test outside `verify/interop` has a connection that cannot tell what it has delivered. | Nothing |
| All others | Only names or calls changed. | Nothing |

### The two loose checks

| Check | Now | Still open |
|---|---|---|
| `SplitWatch` | It binds every replica that has served, from a second after the run's cut, whatever it announces. It has two [new excuses](simulator-findings.md#five-seeds-before-090) for the wait after a start, and each needs a fault of the run. | A lag that a replica announces before it stops still buys 3 s. A replica that gives up in the cut's first second is bound only by the clients' checker. |
| `ReportOfATry` | For 140 s after a customer's first report, a waiting centre's report must be taken for its try, at level 9. | After that it may be or not, since a fault can delay a hold's end. Random runs play for 85 s at most. |

A last pass went up to commit aacf35ae. `TakeoverTest`'s resting partition, `OperatorTest`, `NoRoomTest` and `UncachedTest` are stricter. `PaceTest` follows a new rule for slices, and is no fault test. `OutdatedFileTest` and the audit follow a renamed counter and moved pages.
No planted bug was deleted. The ported ones were not read or run.

## 5G, halts, graves and the spool's receipt

A fourth model read the existing tests and checkers that changed from 249fdd2f to 0f35cbaa, and wrote none of them. It read the new excuses too, but not the new tests. What it changed has had no second reader.

| Test or check | Verdict | What was done |
|---|---|---|
| `SplitWatch`, after an entry has thrown | Weaker. Every replica was excused for the rest of the run. | Only that site's replica of that partition is. An entry without a key still excuses its whole site. |
| `Poisonings` | It excuses all failed requests while a bug is on, and then for as long as a replica reports a fault. That end is the product's word, but the run fails if it never comes. | `SplitWatch` now binds the other replicas meanwhile. **Open:** only `PoisonTest` demands answers to the clients. |
| `LongAbsences` | It rests on the callers' requests alone. But it narrows the first promise, and the manual did not say so. | A known issue, with an expected failure. The grave could keep the log's 9 bytes of INDs, so that a lane gives the other INDs first, as after a lost disk. That is a third more for each grave, and was not built. |
| `MistakenOperator` | Weaker. It skipped the Resets of the two MMEs beside the AMFs. | Those count their Resets, and are checked. |
| `Moves`, a refused registration | Weaker. Each could explain an answer, though only a copy had needed that. | It counts only once a copy has been sent. |
| `FiveGCore`, other subscribers' notices | Weaker than its comment: any withdrawal passed at any time. | The operator must have ordered a suspicion, or the run lost changes. |
| `OverloadTest`, a lasting overload | Weaker. The queue had to be empty after 0.1 s, and then got 0.9 s. The product now keeps 0.5 s of calls, and [holds refusals back](../docs/development/overload.md). Nothing demanded that those end. | It has 0.6 s, and all must be quiet after 2.6 s. The other cases keep their loads. |
| `SpoolTest` | Stricter, but it had dropped the demand that such a disk is not vouched for. | That is back. |
| `UlrStepTest` | Narrower, of necessity. One set of rules is left, so it compares only fresh cancels with rows, and fingerprints with names. | Nothing. The model and the ported planted bugs judge the rules. |
| `UndoneFlushTest` | Stricter: an expected failure passes. It waits for a flush to undo, since the other two sites can acknowledge without one. | Nothing |
| `stop-stays-in-the-spool`, deleted | Its safeguard is gone, and `spool-has-no-receipt` names its test. | Nothing |
| `flat-path-serves-when-gone` | No seed caught it any more. | It names a new story. |
| `SpoolCrashTest`, `ReplicaAgreementTest`, `Ending`, `TimelineTest` | Stricter | Nothing |
| `Card`, and `verify/load` | As strict. RES is still compared wherever a vector has it. | Nothing |
| `RandomRunTest` | Unchanged, but failing: its seeds no longer brought a retiree back, and five new promises are played only by the load. | It goes on with seeds that lose nodes until one does, up to 2,000, which is a looser demand. It sets those five aside, and demands queries of 5G. |
| All others | Only names or calls changed, or cases were added. | Nothing |

### The two excuses for the wait after a start

| Excuse | Does it rest on the product's word? | What was done |
|---|---|---|
| A replica that may have heard of its suspension | In part. It needs a stop, a cut or a long absence of the run's making, but of any length. The time without service is what the replica announces. | **Open.** An announced lag buys the same 3 s anyway, so both need one cure: a record of how long the run hindered each node. |
| A lag behind slow links | No, it rests on the run's queues and on vectors. But any queue counted, even one far too short to cost a lease, and the time ran on after the queue had ended. | The queues must add over 0.34 s, and an AIR that comes 1.5 s after their end stops the count. It now begins with any subscriber's AIR, which is looser: [seed 65](simulator-findings.md#ten-more-beside-5g-and-the-comparisons) failed at the stated limit. |

## Before the release

A fifth model read the changes of existing tests and checkers from 0f35cbaa to a6a053667, which include the fourth's own. Of those from 249fdd2f on, it read again the lines that were removed. What it changed has had no second reader.

| Test or check | Verdict | What was done |
|---|---|---|
| `RandomRunTest`'s search for a retiree's return | As strict. The first 300 seeds must pass as before, and so must each further one. Three stories script that path and demand its counter: `GivenUpNodeTest`, `OutlivedStandInTest` and `FormerHoldersKeysTest`. | Nothing |
| Its five promises that only the load checks | As strict. They never applied to the simulator, and `FiveGLoadTest` demands checks of four. | Nothing. No test demands a check of `NO_TAKE_BACK_ON_5G` in the load. |
| `Moves`, a copy whose key is forgotten | It follows the promise: three further registrations, within the half second. But no test of 5G held the product to three, since the story had one. | The story has two between the original and its copy. It catches the planted bug `third-write-is-forgotten`. |
| `Search`, a repeated report | As strict as before b31db047, which had dropped the allowance by accident. A call that is answered in no time no longer has it. | Nothing |
| `Absences`, a lag from any subscriber's AIR | Looser: an AIR of an unknown subscriber begins the count, and only vectors or an AIR on quick links end it. It needs queues of over 0.34 s and then a restart, and buys 3 s. | **Open** |
| `SplitLimits.wasShed` | A new excuse. It needs the run's own narrow and slow link, found full since the AIR was sent. It then marks the whole site as disturbed. | Nothing. `SplitWatch` still binds the replicas. |
| `Waivers`, `CompareRun` | They change what the operator does, and no demand. | Nothing |
| `OperatorTest` without the UDM's metrics | Weaker. Nothing held them against the reference, the alerts or the dashboard. | `FiveGLoadTest` does, but for the refusals' counter, whose name `UdmLoadTest` has. |
| `AmfsTest`, a new SIM at another AMF | As strict. The held request is now an initial one, and a new test has the move, which is refused for good. Its other changes add cases, or narrow expected failures. | Nothing |
| `NrfTest`, a site that is cut off | Stricter. It demands a deregistration, its repeat, silence and a new registration. | Nothing |
| `OverloadTest`, a round of attaches | Weaker, with the product: 56 s of work for 59, and 53 for 54. The known issues say 56. | Nothing |
| The same, the longest hold | Stricter after 4 s: 1.9 s for 2.51. Before that it still allows 2.51 s, which an MME that waits 2 s does not see. | **Open** |
| `verify/check` for AMFs, and all others | Only added to. | Nothing |

### The released formats

Data versions 1 to 8 and backups 1 to 5 each had a fixture. But none had a witness, of a backup only one card was compared, and of data before 0.8.0 only five subscribers were.
Now every card's keys are checked, each release's folders must give the same export as its backup, and 0.8.1's witnesses must vouch for their folders. An export has no registrations or debts, so before 0.8.0 those are still compared only by samples. No test restores a backup of versions 1 to 5 from these fixtures.
The fixture of 0.9.0 has an AMF, an SMSF, an IP-SM-GW, an AAA server, a grave and a subscriber that is set aside, each once in a snapshot and once in the log. It was written on e6b106343 with this review's changes.

### The last day's changes

The same model read those from a6a053667 to 70d900054. After 50120e5aa it read only the checkers' changes and the lines that tests lost.

| Test or check | Verdict | What was done |
|---|---|---|
| `FiveGCore`, a rejected change | Weaker. After one, the model let any later registration vanish. That hid a bug: a late rejection ended the same AMF's next registration. | The bug is fixed, with a test and the planted bug `amf-late-rejection-ends-it`. Since ec4d9b95d the excuse lasts 2 s. |
| `AmfsTest`, a refused change | Its expected failure demanded a new registration after ten refusals. Now it takes a rejection, so an AMF that says 429 or 503 for good keeps the old data. | Nothing |
| The checker's `HeldUp` | A new excuse, for undated registrations alone. It rests on the load's own times of writing. A request that is never written keeps it without end, also if an earlier copy was written. | Nothing |
| `FiveGCore`, a ULR in a stalled socket | Looser, on the run's own fault: it is dated by its arrival, which is a stated limit. It also loses its earlier date, while the socket stalls. | Nothing |
| `Absences`, a start that dies within a tick | It ends as its predecessor did, so a process that has announced nothing no longer takes an excuse away. That rests on the run's kill. | Nothing |
| `PlayedCluster`, at the latest level | The API's tests of writes no longer run at level 7, and none runs at 8. | **Open** |
| `PoisonTest`, both | Stricter: a backup and an export must name what they withhold. | Nothing |
| `RightsTest` | The role `backup` may list faults, which name IMSIs. The manual says so. | Nothing |
| All others | Only names or calls changed, or cases were added. | Nothing |

## All planted bugs, after the request path's rewrite

All 381 of a6a053667 were played at that commit, on crowded cores. A fresh JVM needs minutes to reach its speed there, so most were swapped into a warm one with `Instrumentation.redefineClasses`, and not played by `planted-bugs/run`.
A failing seed had to pass without the bug. A named test was not run again without it, unless it was changed. Most searches ended after 50 to 400 seeds, where the script allows 20,000.

| Outcome | Bugs |
|---|---|
| Caught by the test that it names | 222 |
| Caught by a seed | 117 |
| No seed in that time, but an existing test catches it, and is now named | 26 |
| No seed in that time, and no test that we tried | 8 |
| **Missed by the test that it names** | 8 |

| Bug | Why it was missed | Remedy |
|---|---|---|
| `edit-restarts-sweep` | Its story edited a profile that nobody has, which begins no sweep any more. | A subscriber has it. |
| `halves-change-unheard` | Its test had been renamed. | The new name |
| `idle-shard-never-drains` | The spool's receipt now shows that loss too. | The story undoes that receipt as well. |
| `release-keeps-a-cancel` | The agent's repeated report now drops the cancel too. | The story kills that agent as well. |
| `revocation-rests`, `ims-repeat-denies-its-effect`, `ims-repeat-takes-the-user-again` | Level 8 brought second safeguards. | Their tests run at level 7 too. |
| `outlived-replica-fills-a-disk` | Its story waits without that safeguard too. We did not trace why. | It names a story of a site's power cut, which fails only by a missing wait. |
| `empty-disk-keeps-its-end` | At level 9 the log has the INDs. | Its story runs at level 8 too. |
| `spool-does-not-raise-the-witness`, `copy-of-ulr-counts-again`, `return-forgets-earlier-ula`, `address-is-not-sent`, `no-apn-stays-registered` | Too few seeds, as far as we know. | New tests |
| `first-alert-is-final`, `lost-sms-stays-registered` | By reading, a second safeguard covers each. | The patches take both away, so no test holds either alone. |

Two patches applied but did not compile, and `PlantedBugsTest` now guards against that. `busy-batch-counts-before-its-beat`, which no seed had caught, is back with `GroupCommitTest`.

One catch was false. With `gateway-alerts-nobody`, seed 357 failed 3 of 106 AIRs at a site whose links were slow, while another site was cut off. Its replica lacked a change of keys and sent them on, and the other site gave two of them back too late. The patch only dealt that run, and seed 413 catches the bug itself.
A script that takes any failing seed for a catch cannot tell the difference.

We did not measure whether a retiree's return has become rarer in the random runs.
