# An audit of lost nodes and SIM swaps

A model that had written none of the product recorded traffic against labs of 95de0867, with the clients of `verify/audit`. It found one loss of data:
[a backup can hold half of a swap](bugs/backup-tears-a-swap.md). No fault caused a wrong answer.

Up to four labs and a build shared 6 cores, and the clients themselves stalled for up to 2.2 s. So the runs say little about times, and starvation may have caused the failures in calm. We did not show that it did.
The new stories were throwaway scripts, and are not part of the audit.

## The promises

| Page | Promise | Result |
|---|---|---|
| Promises | No SQN repeats, cards take their vectors, SRRs name the latest MME, and nothing acknowledged is lost. | Held, within the stated limits for held vectors |
| Scaling | Beside a suspended site, a silent node is given up after 12 s. | Held. With three nodes, refusals ended after 12.3 s, or up to 14.4 s if the node woke in its rebuild. |
| | A node that was given up gives no stale vectors. | Held |
| | It takes its share back, which fails no request. | Three ULRs failed in five such steps. |
| | A node can be drained and restarted beside a suspended site. | Held. The drain failed nothing, and the SIGKILL after it left one ULR unanswered. |
| | The wait of 300 s; NO_ROOM; the growing probation | Not checked |
| Care | In a swap no SRR gets 5001, and nobody else takes the number. A repeat ends it at any site. | Held |
| | The old SIM is cancelled. It and a SIM in stock get 5420. The profile moves, and the ICCID stays. | Held, for ULRs |
| | A swap can be repeated after a restore. | **Broken**, and partly mended |
| | An export and import keep the status and the ICCID. | Held for `csv`. Other formats dropped the status without saying so, and now warn. |
| | A swap's bar, addresses, alerts and call-off; the device, network and last refusal; lists | Not checked |
| VoLTE | IMS SQNs keep to IND 31 and rise. Queries name the latest S-CSCF, and a replaced one gets an RTR. | Held, by the audit's existing checks |
| Roaming | Agreements judge ULRs, and their changes reach the MMEs. | Not checked |

## Lost nodes, and the existing audit

The audit's traffic ran at 40 to 50% of its rate, beside 950 or 1,900 requests a second of `hss load`. In the first two runs, one site was dead and suspended throughout.

1. Two nodes a site. One is paused until it is rebuilt, and wakes. One is wiped, and returns. One wakes while its stand-in is paused and its site is cut off. One is killed beside a drain, and then its stand-in crashes.
2. Three nodes a site. Pauses of 12.4, 13.2 and 24 s, each with a rebuild; a drain and a restart; a wiped node.
3. The existing audit: `wipe_and_crash`, `wipe_site`, `stalled_links`, `old_disk`, `loss_and_kill`, `waiver`, `cut_and_kill`, `mme_restart` and `restart_in_split`.
4. The same: `reboot_in_split`, `late_writes`, `kill_site` and `split_all`. No time was left for its other 22 kinds.

| Run | SQNs | Reads of what was acknowledged | First transmissions | Failed, also at stricken sites | Broke Calm | Broke Spared | Resumptions over 1 s |
|---|---|---|---|---|---|---|---|
| 1 | 237,934 | 42,422 | 390,328 | 72,669 | 5 | 18 | 1.01 and 1.29 s |
| 2 | 155,663 | 25,818 | 210,668 | 10,593 | 2 | 15 | None |
| 3 | 302,919 | 50,876 | 447,432 | 77,187 | 0 | 36 | 1.12 s |
| 4 | 111,383 | 17,196 | 159,683 | 35,433 | 1 | 0 | None |

So all four exit 1. Every other check that they exercised held. We did not trace each failure.
In run 1, the healthy site's AIRs got 4181 only for resynchronisations and for subscribers that the run creates and deletes. Some of those need an owner, and a partition has none until it is rebuilt.

## Swaps

Twelve numbers each passed along a row of SIMs, beside SRRs and a rival's PUTs. The sites had one node each, with its agent inside, and met 12 kills, splits, pauses and lost disks.

3,270 swaps ended. None of 93,040 SRRs got 5001 or a replaced SIM, though 2,699 failed. None of the rivals' 14,114 PUTs succeeded, and all 2,900 registered old SIMs were cancelled. Each check caught a doctored record.

Some swaps were sent twice at once. Before any fault, 16 of those 20 met a 503, and none of the 57 single ones did. A repeat ended each.

Of 600 exported rows, 493 came back from an import unchanged, among them 99 in stock, 194 swapped and 10 swapping. The import refused 105 second holders of a number, and two rows whose ICCIDs end in many zeros.

## Tests that were replaced

These were read, and only `ReadBudgetTest` was run.

| Test | Verdict |
|---|---|
| Simulator: a given-up or drained node puts its site's data at risk | **Wider than it says.** `Outages.riskData` also marks the site as disturbed until every partition is home. So no seed demands that a stand-in authenticates in a split. |
| Simulator: a given-up node counts as an empty disk | The manual states that limit. But a second rebuild at a site, or a later lost disk, excuses any vector held across it. That covers two open bugs. |
| Simulator: 3 s after a long pause | It excuses a listed bug, for the whole site and whether or not the node has an owner. It touches no check of safety. |
| Simulator: Cx's traffic stops before the wait for recoveries | Sound. A follower starts over once it lags by four times the retained entries: 12 to 20 in those seeds, and 65,536 in production. |
| Simulator: 5005 and 5003 are in doubt | It breaks no stated promise, but the cause is the product's: a SAR can take effect and get 5005. A wrong 5005 or 5003, or 5012 for a MAR, also passes unseen during the faults. |
| `ReadBudgetTest` | It checks more than before. Its bound on a turn is twice the product's own constant, so it rose from 60 to 70 ms with that. It passes at 60 ms too. The bound in bytes is gone. |
| `CardTrapsTest`, `BufferedDrbgTest`, `RoutingTest`, `RoutingTrapsTest`, `OperatorTest` | As strict, or stricter |
| `PartitionMachineTest`, `S6aTest`, `RegistrationTest`, `ProfileListTest`, `WritesTest`, `ConsoleTest` | As strict. They follow new limits, features and calls. |
| `OpenListenerTest` (2e206ead) | As strict. Only its setup changed. |
| `CustomerWorkload` | Not read. Its mix of steps has changed, so old seeds play other stories. |
