# An audit of new keys, rights and the relay

A model that had written none of the product held the manual against [the audit's coverage](../verify/audit/coverage.md), closed the largest gaps, and ran a full campaign.
No SQN that the audit saw repeated, nothing acknowledged was lost, and no query of the audit named a replaced MME. Seven violations that the background load counted are **not traced**.

## The gaps

| Promise | Check |
|---|---|
| No site that reaches the others uses replaced keys | New, in the drills. It is part of promise 3, and nothing had checked it from outside. |
| A change reaches the MME and the S-CSCF. T-ADS comes from the serving MME. A lone site refuses Cx and Sh. | New, in the drills |
| Relayed requests arrive whole, and fail over | New, in the drills |
| Roles, tenants, expiry, revocation and the audit log | The new drill `rights` |
| Refusals on Cx | The audit took any as "in doubt", even 5001. Now only 5012 is, and a 5005 needs another S-CSCF and must change nothing. |
| 5012 for a shed SRR | The audit called it a wrong answer even in a flood, and then checked no more of that subscriber's story. It now has its own check, which allows it only in a flood and for 2 s after. |

Each new check catches a doctored record. No bug was planted in the product. Migration, peers behind relays, TLS, SCTP and most tariff fields are still left to the product's own tests.

## The campaign

Seed 1 ran on e111a586, with 59 faults and 2.2 million first transmissions. It had 6 cores of the 13 that it needs, and took 48 minutes.

| Violations | What the record shows | Cause |
|---|---|---|
| 7 in the background load | All came in 32 s, as a site grew and began to shrink. The load is killed, so it gave no evidence. | Not traced. The timing suggests held vectors across a move. |
| 1 of Cancels | In the first 3 s, an MME's ULR got 3002 after 1.3 s. It stood, after that MME's second ULR and another MME's had both succeeded, and both MMEs were cancelled. | Promise 2 excepts an MME whose own ULR got 3002. The audit excuses only its last ULR, and we did not widen that. |
| 1 of Connections | A node that had restarted at a lone site was evicted 3.7 s after its start. No AIR failed. | [A start does not shield a node](probation.md) |
| 451 of Calm, 243 of Harmless, 582 of Spared, 6 of Split, 1,317 shed SRRs, and resumptions of 1.12 and 1.16 s | Those that we read came in the first seconds, or soon after processes had started. | They look like [starvation](bugs/starved-processes-fail-requests.md). We did not trace each. |

Three tries on later commits did not bring the load's violations back. One grew and shrank a new lab, and one first wiped and rebooted the site, also in a split.
The third did the latter with the campaign's shape and full background load. They lacked the audit's own traffic and its other faults.

## The drill

`rights` ran once on 5f1b58dd, on 3 cores, beside 3,000 requests a second. It plays the losses of `outages` with all the new traffic. The other drills have not run with that traffic or a load.

| Promise | Checks | Violations |
|---|---|---|
| Old keys | 5,609 | 0. A site that was cut off used them 27 times, as it may. |
| Notices to the MME and the S-CSCF, and T-ADS | 746 each | 0 |
| Relayed requests | 11,234 | 0 |
| Failover | 1,565 | 1, which the drill had sent as it closed its own connections. It now waits for those answers. |
| Roles; expiry; refused writes; the audit log | 2,601; 1,694; 1,728; 440 | 0 |
| Revocation, mostly lines of feeds | 866,729 | 0. A site that was cut off took a revoked token 12 times, and stored nothing. |

Beside a load, the check of the feed did not end in 9 minutes, since it copied a set for each line. The whole check now takes 39 s.

## Checks that were replaced

These were read, and not run.

| Check | Verdict |
|---|---|
| 5005 on Cx has changed nothing (f7b0db4f) | Stricter, since it had been "in doubt". The load rightly keeps it in doubt after an earlier transmission that was. Neither the load nor the simulator asks whether a 5005 was deserved. |
| The simulator takes 5007 for success (the same commit) | **Looser.** Only a restoration should get it, but it passes for any SAR, so also for a deregistration. |
| The load takes 5012 only with no reason or a passing one (279600ad) | Stricter |
| The audit no longer excuses a ULR that its own copy races | Stricter |
| `ReturningSiteTest`, `AbandonedWritesTest`, `PeersInConsoleTest`, `waiting-request-looks-new.patch` | As strict |
