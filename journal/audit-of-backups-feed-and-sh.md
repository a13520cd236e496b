# An audit of backups, the feed and Sh

A model that had written none of the product took the promises from the manual, and wrote [drills](../verify/audit/README.md#drills) for them. It read the product's code only to trace what they found.
Once the wait of a far card had been merged, no drill found a wrong answer or lost data beyond the manual's stated limits.

Each lab had 5,150 subscribers and about 200 Diameter requests a second, and shared 2 cores with its clients. The JVMs ran without their optimising compiler and their warm-up. So the runs say nothing about speed or large backups.
A lab's kill loses no unflushed write. The 18 checks catch 28 flaws in doctored records, each by its own check. No bug was planted in the product.

## The promises

| Page | Promise | Result |
|---|---|---|
| Backup | A restore has all but the last changes, and none after `--until`. That includes documents, MMEs and the catalogue. | Held in 16 restores. The oldest missing change had been acknowledged 0.55 s before. |
| | `--only` changes no other subscriber. | Held, beside traffic |
| | No swap is torn, and a repeat finishes it. | Held |
| | No SQN repeats, also after a second restore, an interrupted one, or one to an earlier cluster's time. | None repeated. We also demand that each SEQ lies above all before the loss; see the findings. |
| | A cut or missing file is refused by name. | Held, in one try of each |
| Promises | Every site authenticates in a split. | Held for each running node's partitions, also after its restart. With one of two nodes down, a lone site refuses the other's subscribers, as the corner cases say, and standbys do not help. |
| Scaling | Cards take the vectors of a node that is cut off, and of its stand-in. | Held, with held vectors at four MMEs, through a restart of both, a split and the return |
| | Beside a suspended site, a silent node is given up after 12 s, or 1.5 s with standbys. | Without standbys, 760 requests failed, over about 12 s. With them 82 did, the last 11 s after the first. |
| | A drain fails no request. A stalled node is evicted, and gets its work back. | Held, in one run |
| Changes | In order, at least once, with no silent gap and no key; `reset` after a restore or two lost disks | Held, for three readers that kept changing agents |
| Sh | Every UDR has the last acknowledged PUR. One PUR wins a sequence number, and 5105 changes nothing. A PNR has the last change. | Held |
| VoLTE | Restoration data is durable, and goes to a restarted or a new S-CSCF. | Held |
| Care | The device, the network and the last refused ULR are current. | Held |
| Roaming | An agreement refuses and caps ULRs. Its change sends IDRs and CLRs, also as a site dies. | Held |

Not checked: `--keep`, single files, cancels after a restore, waivers, far sites, a third holder, `include=devices`, questions to the MME, STN-SR, P-CSCF restoration, refused AIRs, lists, and an agreement's APNs and radio types.

## Runs

| Drill | Seed | Product | SQNs | Reads | Changes sought in the feed | Result |
|---|---|---|---|---|---|---|
| `disasters` | 1 | 889181dc | 25,010 | 9,348 | 6,842 | Finding 1 |
| `disasters` | 2 | 58b11004 | 24,210 | 9,710 | 7,260 | Finding 2 |
| `disasters` | 3 | 2aeafa6d | 23,910 | 9,622 | 7,494 | Held |
| `decline` | 1 | 58b11004 | 12,165 | 4,795 | 3,352 | Finding 2 |
| `decline` | 4 | 8119e8be | 12,365 | 4,910 | 3,354 | Held |
| `outages` | 1 | 889181dc | 35,937 | 12,984 | 9,596 | Held, but the script left swaps open |
| `outages` | 3 | 2aeafa6d | 35,230 | 12,836 | 9,809 | Held |
| `lost_nodes` | 1 | 889181dc | 48,938 | 16,266 | 11,714 | The same open swap. Three SARs were refused in the first second. |
| `lost_nodes` | 4 | 8119e8be | 50,347 | 16,652 | 10,949 | Held |
| `standbys` | 2 | 58b11004 | 53,681 | 18,049 | 14,446 | Held |
| `slow_nodes` | 1 | 58b11004 | 22,211 | 8,407 | 6,021 | Held |

The drills grew as they ran, and several first verdicts were false alarms of ours. The checks did not know that a dropped partner ends registrations, that `--overwrite` keeps restoration data,
that a first `completeAt` precedes its catching up, or that a card may jump between two vectors of one answer. A drill's first 4 s may now fail requests, since its processes are cold.

## Findings

1. The manual said that a far card's vectors wait for the follower before AIRs did so. In 7 of 18 cases, the restored cluster went on below a card's last SEQ, by up to 2^30. 0995be34 ended that.
2. A restore still goes on below a far card that no follower has seen, and the manual states both cases. One card resynchronised in a cluster that was opened without a follower. Three jumped in the last 0.5 s before two sites died,
   and the last site served them a second later. The drills now avoid both cases.
3. The manual says that a dry run's lines can serve as the list for `--only`. Its whole output is refused, for the two lines above the list, the catalogue's lines and the total. The subscribers' lines alone work.
4. Healthy sites refused 11 ULRs and a SAR as another site crashed. With three processes starting at once, a returning site failed 12 requests in 1.3 s, two of them AIRs. We suspect the limit for a returning phone, and starvation, and traced neither.
5. With no fault, an S-CSCF that takes a subscriber back can get 5012 as an RTR reaches it. Many accepted RTRs come again 12.5 s later, which the manual does not mention. The drills count and excuse these refusals.

We also followed the manual's restore on three nodes from `hss init`, and undid a swap, new keys, a deletion and a moved number. Each step worked. The manual leaves these out, or gives them late:

- A complete restore exits 1 if any swap was under way.
- A document that `--only` or `--overwrite` puts back gets a new sequence number.
- After two lost disks, the follower must take a new full backup.
- The old follower ends by itself, on the new cluster's refusal of its token.

## Tests that were replaced

These were read, and only `FeedPageTest` was run.

| Test | Verdict |
|---|---|
| `FeedPageTest` (4cb1433b) | **It was weaker.** It still left S-CSCFs out of a backup's mirror after the product had been mended. We undid that, and it passes. Comparing MME names without case is sound. |
| The load and the simulator: 5012 for an SRR | **Looser.** The manual gives that result for overload, but they take it as a refusal at any time, so it can hide an internal error. Calling 4181 wrong outside an AIA is stricter. |
| `GarbageBudgetTest` (49ff5cad) | **Looser for survivors**, since one run in three may pass the limit, and two are warm. We did not try whether the earlier bug fails the median. Stricter for allocation. |
| `TsharkTest` | A narrow new excuse, for an IDR that only asks. It covers more commands. |
| `FeedMirror` (b0bf589a, d930aeb6) | The first weakened the backup's mirror, and the second restored it. Together they are as strict. |
| `FormerHolderTest`, `LostNodeTest` | Stricter. They demand fresh vectors where none would have passed. |
| `HeldVectorTrapsTest`, `SimSwapTrapsTest`, `UnservedTest` | Stricter. Former expected failures must pass. The first two have harder ones in their place. |
| `HandOverTest`, `ProbationTest` | As strict. They follow the new mechanism and its times. |
| `ConsoleTest` (08dbd2e5), `LabTest` (0ef8c2ff) | As strict. The assertions are the same. |
| `CareTest` (d9043e74) | As strict, but its refusal no longer has an MNC of three digits. |
| b82954d4 | As strict. `LostNumbersTest` only shares its helpers, and the three patches plant the same bugs. |
| `OperatorTest`, `AlertRulesTest`, `BulkLoadTest`, `S6aTest`, `RegistrationTest`, `AgentTest` | As strict, or stricter |

The audit's own check of held vectors takes an unchanged half of the INDs for a node that did not restart. A restart now keeps its half, so that check may withhold an excuse. It hides no violation.
