# Review of the limits

A model that had written none of the arguments checked each entry of [the limits](../docs/development/limits.md), and each known issue that was said to have no fix.
An argument holds if two histories give the HSS the same input and demand different answers. It fails if it only names what a fix would cost.
Several prove that some bound must exist, and not that ours is the best one. The tables say so.

The tests of limits used to demand the impossible and were expected to fail, so they stopped before they had checked anything else. Each now passes, and shows what stays safe.

## Arguments that fail

These went back to the [known issues](../docs/known-issues.md), each with a test that is expected to fail.

| Case | Why it is a bug | What stays a limit |
|---|---|---|
| [Writes under half a second apart](bugs/close-writes-change-places.md) apply in either order | The order of arrival would be right both for a race and for a caller that gave up. | Two agents cannot order writes within a round trip. |
| After a restore or a migration, a [replaced SIM](bugs/replaced-sim-attaches-elsewhere.md) moves to another MME | The ULR could wait for the other MMEs' answers, as it does otherwise. That costs availability. | A ULR that is under way as the cancel is accepted |
| [Centres that wait at the old HSS](bugs/centres-wait-at-the-old-hss.md) get no alert | Our agents see some of them, and 0.7.0 alerted those. | Those that no agent saw |
| A routed ULR is unknown if its [report fails](bugs/routed-ulr-is-reported-once.md) | An agent that outlives the fault could repeat the report. | An agent that dies first, and a ULR that crossed none |

Two verdicts of "impossible" that were not among the limits fail too. A call's 1.5 s are our own choice, so [slow disks at two sites](bugs/slow-disks-at-two-sites.md) and very slow links stay bugs as far as an MME would wait.
And a rebuild beside a dead site and a silent node is impossible only where the nodes that hear each other are no majority.

## Arguments that hold

| Limit | What looks alike, or is finite | Passing test |
|---|---|---|
| A fifth MME; two lost disks | 33 MMEs cannot share 32 INDs. That it is five follows from our design. | `SqnLimitsTest` |
| Three holders | The same INDs, in a split | `LostNodeTest.aThirdHolderLeavesTheVectorsToAnotherSiteWhileOneServes` |
| A stand-in that can store nothing | It must answer, and then forgets. At a larger site a sibling could keep the slot, which would only narrow it. | `StandInIndsTest` |
| An imported SQN with the mark | A bound that comes back, and the same real SQN. The odds are our choice. | `SqnMarkTest` |
| An idle card | A reboot, and an old image of a site that served alone. The 960 are our choice. | `SqnLimitsTest` |
| 500 restarts at a lone site (moved here) | The SEQs below the ceiling. The 500 are our choice. | `SqnLimitsTest` |
| A reboot at a lone site | A reboot and an old disk | `UnservedTest` |
| A memory image | The copy and the original | `MemoryImageTest`. Nothing is safe while the copy is alone, so that test is gone. |
| Two old disk images | Those and a power cut, if the third site has no later change | `LostHistoryTest` |
| Old keys at a suspended site | A split, with and without a suspension | `SimSwapTrapsTest` |
| A card beyond the jump | One file for two futures | `LostHistoryTest` |
| What followed a backup | The same | `RestoredRegistrationsTest` |
| Two folders with no ledger in common | A first restore and a second. The clock parts their jumps, but a card can outrun any rate that its range allows. | `SharedLedgerTest` |
| A lost node or a reboot before a suspension | A change that only the dead site has, and none | `LostNodeTest`, `SecondFaultTest` |
| Two silent nodes at sites of two | Each pair's view | `LostNodeTest.twoLiveSitesThatAreCutAcrossKeepOneHistory` |
| An old release after finalizing (moved here) | It cannot apply the new entries. | `LinksTest.theLastReleaseIsSpokenToUntilTheLevelHasRisen` |
| A ULR in doubt | A last message that is lost, and one that arrives | `UnknowableOrderTest` |
| A held ULR; a failover's; one that changes SMS (moved here) | An old ULR and a new one | `UnknowableOrderTest` |
| An update after an agent's pause (moved here) | The same | `ShortAbsenceTest` |
| A lost or late CLR | Both are silence. | `LostCancelTrapsTest`, `UnknowableOrderTest` |
| A PUR just before a ULA | Its time, within a round trip. A wait before each ULA would only make it rarer. | `YieldingPurTest` |
| A dead MME's notices | A dead MME and an absent one | `UpdatesTest.eachSilentMmeIsOwedOneCancelUntilItIsForgotten` |
| A stray CLR | A relay's choice, until the answer | `EvidenceTrapsTest` |
| A replaced SIM stays; a new one is refused once (moved here) | Their ULRs, and their AIRs | `InsistentCancelTest`, `RevokedSimTest` |
| A very late report | It and a true one | `MessageWaitingTest` |
| Open5GS drops a refusal (moved here) | It demands what only a success may have. We saw its demand for ULA-Flags in its source, and did not run it. | `RefusedUlrTest` |
| An SRR by number at a lone site | A number that has moved, and one that has not | `RoutingTest` |
| A write that is held before the agent | An old write and a new one. To demand `If-Match` would break clients. | `WritesTest` |
| Encrypted keys | Random bytes. To demand a known card would break scripts. | `MisreadFilesTest` |
| A join without a header | It and a sound file | `JoinedFilesTest` |

Two of our first tests were wrong. We demanded a refusal in every telling, where the expected failure had needed it in only one. They now check both outcomes, and that the refusal occurs.
