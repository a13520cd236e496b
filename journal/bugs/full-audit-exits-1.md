# The full audit exits 1

## Before 0.8.1

These runs had cores of their own. The campaign and the second upgrade had `--scale 0.4 --load 2000`. No SQN repeated, nothing acknowledged was lost, and no query named a replaced MME.

| Run | Cores | Exit | Violations |
|---|---|---|---|
| Campaign on edcbde33, agents inside: 56 faults, 690,733 requests, no overload | 7 | 1, and 0 when checked again | Three MARs behind a lost RTR, and a ULR that yielded while two MMEs each waited out a lost cancel. Both are open bugs, whose marks we then widened to these cases. |
| Upgrade from 0.8.0 on b8ad6f8c, 726,147 requests | 7, mostly over 80% busy | 1 | 12, besides the 503s that a silent site excuses. Eight are [a deletion that held up others](one-deletion-holds-up-a-partition.md). Two writes were dated too early by a node that had just started. One PUR [came just before a ULA](pur-yields-with-no-fault.md). Another got 3002 after 0.27 s, as two nodes started. |
| The same, later, with a flood of 150,000 a second | 7 | 1 | Eight PUTs [starved for a number](puts-of-one-number-void-each-other.md). Five got 503 after a deletion that 0.8.0 had acknowledged without the third site, which is right. Four stories met rules of level 8 that the audit had yet to learn. The flood had 23,659 failures, and the light senders none. It did not run again after the fixes. |
| `slow_nodes`, `rights`, `standbys`, `outages` | 3 or 4 | 0 | None. The stalling node raised both alarms. |
| `lost_nodes`, twice | 4 | 1, then 0 | [A fault of the load's check](load-misses-a-quick-failover.md), which was fixed between the two |

Separate agents did not run. On fewer cores or under more load, requests still [fail from starvation](starved-processes-fail-requests.md). One such run showed [a needless refusal of a MAR](short-silence-refuses-a-mar.md).

**The 90 ULRs** below are 0.7.0's own bug, which 71706d5f fixed. We raced a ULR, its retransmission and another MME's ULR 1,000 times. With no fault, 0.7.0 refused 22 originals. The same lab, upgraded and not finalized, refused none.

Of the nine below, the two PUTs of one number are probably [fixed](puts-of-one-number-void-each-other.md). The others did not come again, in a quarter as many requests.

## In the check of 0.8.0

**Found by.** Both default campaigns on 66ed0a41, in [the check of 0.8.0](../check-of-0.8.0.md). They had 120 faults and 3.1 million first transmissions, on 12 virtual cores each.

No SQN repeated, no vector was refused beyond the stated limits, nothing acknowledged was lost, and no query named a replaced MME. The nine violations are failed or slow requests.

| Violation | Inside | Separate | What the record shows | Cause |
|---|---|---|---|---|
| A PUT with a number had no answer in 3 s | 2 | 0 | Another site was starting, in `old_disk` and `reboots_beside_dead_site`. | Not traced |
| The same in `mistaken_commands` | 0 | 2 | They claimed one number at two sites, 12 ms apart. | Not traced. They seemed to block each other, but 3,600 such races in the simulator all ended within 2 s. A pause for the higher IMSI was tried, and dropped for lack of a case. |
| A NOR got 3002 as its site grew | 1 | 0 | `unconfirmed`, after 0.22 s | Probably its partition's move |
| A GET's connection was reset in a rolling restart | 0 | 1 | It was sent in the millisecond in which an agent of its site began to stop. | [A stop drops a call](stop-drops-api-calls.md) |
| An SRR got 3004 in `loss_and_kill` | 0 | 2 | `node_busy`, both at one instant, within a second of the kill | Probably a takeover on lossy links |
| A registration took 1.07 s there | 0 | 1 | Its first ULR got 3002 with `unconfirmed`. | The same |

The audit's marks took 143 refusals after [a lost cancel](cancel-of-unknown-fate.md), and each run's [reboot at a lone site](reboot-at-a-lone-site.md).

The upgrade from 0.7.0 had 90 failed requests. Of those, 90 are ULRs that got 3002 beside their own successful retransmission, as described below.

## Before refusals named their reason

Both default campaigns ran on a5e13817: seed 1 with agents inside the nodes, and seed 2 with separate agents. They had 108 faults and 2.9 million first transmissions.
They ran side by side on 13 and 14 virtual cores of their own, which one sample showed 18 to 50% idle. Other work had the machine's last five.

No SQN repeated, no vector was refused beyond the stated limits, nothing acknowledged was lost, and no query named a replaced MME. The seven violations are failed requests.

| Violation | Inside | Separate | What the record shows | Cause |
|---|---|---|---|---|
| An AIR got 4181 in `moving_split` | 1 | 1 | Its site had been alone until about 60 ms before. One was for a card far ahead, and one for a subscriber just created elsewhere. | [A returning site](returning-site-refuses-for-a-moment.md) |
| A ULR got 3002 | 1 | 1 | Its own retransmission, 13 or 37 ms later at another site, got 2001. Another MME's ULR ran beside both, and stood. | The original came last, as a [copy of a superseded ULR](../../docs/development/corner-cases.md#late-and-repeated-ulrs). The manual gives that 3002, and the audit demands more. |
| A ULR got 3002 on lossy links, and one beside a cut | 0 | 2 | They took 1.6 and 0.63 s, in which later ULRs of the phone succeeded. | [A slow ULR yields](later-ulr-yields-to-an-earlier-one.md) |
| A PUR got 3004 | 0 | 1 | It left 28 ms before its MME's ULA from another site. | [A PUR yields](pur-yields-with-no-fault.md) |

The logs do not give the reason of a single refusal, so each cause is inferred from the time, the result and the code. The last two rows have marks in the audit, which are narrower than these cases. They were not widened.

**State.** Open for the last two rows, whose notes say why. Each refusal now [names its reason](../reasons-of-refusals.md).

**The original behind its retransmission** now succeeds, and its MME gets a CLR behind that ULA. The rule was there for an agent's own repeats: a ULR succeeds if a copy of it has taken effect since it arrived.
It makes no difference who sent the copy, so one condition went. A ULR whose ids took effect before it came still gets 3002, since it may be a new request. So does one with the T flag.
`StalledUlrsTest` has both cases, and `old-ids-are-acknowledged` is the planted bug.

## On a busy machine

Both campaigns also ran on 3e776451: seed 2 with separate agents, and seed 1 with agents inside the nodes. They had 108 faults and 3.9 million first transmissions.
Each had 10 virtual cores of its own, on a machine whose load was 47 to 190. The logs were kept, and the machine's pressure was sampled each second.

No SQN repeated, no vector was refused beyond the stated limits, nothing acknowledged was lost, and no query named a replaced MME. All 259 violations are failed requests.

| Violation | Separate | Inside | What the record, the logs and the samples show | Cause |
|---|---|---|---|---|
| ULRs, a NOR and HTTP calls, 8 to 22 s into the run | 2 | 29 | Every process had just started. AIRs took up to 0.9 s, and the audit itself was up to 0.8 s late. Inside, the cores were 99% busy. | [Starved processes](starved-processes-fail-requests.md) |
| 190 AIRs and 25 ULRs got 3004 at one site | 215 | 0 | It had started 11 s before, beside a dead site, and the cores were 93 to 100% busy. Of the AIRs, 161 were the hot subscriber's, as in an overload. | The same |
| 4 ULRs and 2 writes after `kill_node` | 6 | 0 | The background load was 27 s behind after `reboot_all`, and made that up at three times its rate. The cores were 93 to 100% busy. | The same |
| A PUT in a rolling restart got 503, and had been stored | 1 | 0 | Its site's node had started 0.4 s before, and held AIRs for 0.3 s. | The same |
| A PUR beside a ULR got 3002 | 1 | 0 | It went round the sites, one of which had just started, and held AIRs for 0.5 s. | The same |
| 2 PUTs that competed for a number, and a ULR | 0 | 3 | A site was starting, or had 5 s before. The cores were over 90% busy, and plain ULRs took twice their time. | The same |
| A ULR got 3002 on lossy links | 1 | 0 | It took 0.81 s, and later ones had succeeded. | [A slow ULR yields](later-ulr-yields-to-an-earlier-one.md) |
| A ULR got 3004 beside a dead site | 0 | 1 | It waited 0.66 s beside its MME's earlier one at another site. | The same |

The disk was not the cause: no second's mean write took over 2.3 ms. The logs do not give the reason of a single refusal, so each cause is inferred from the time, the result and the code.

**What changed.** The audit now prints each case of an open bug under that bug's name, as an expected failure. [Its manual](../../verify/audit/README.md#known-issues) says what counts, and a test ties each mark to a test that is expected to fail.
Checked again, the two records have the last two rows as known issues, and still exit 1 for the other 257.

**Why those have no mark.** A record of a starved machine looks like one of a product that has become slow. An excuse for every failure soon after a start would hide the very regressions that a rolling restart is there to find.

## Earlier runs

Both campaigns on f9c9d3f5 had 96 violations. No logs were kept.

| Violation | Inside | Separate | Cause | State |
|---|---|---|---|---|
| 4181 at the one site left in a waiver | 39 | 32 | It did not hold the subscriber | The check was wrong, and is replaced |
| SRRs got 3004 as a split moved | 16 | 0 | [A site that had been alone](returning-site-refuses-for-a-moment.md) | Fixed |
| AIRs got 3004 after a waiver | 0 | 3 | [A burst was taken for a flood](burst-in-a-stall-is-taken-for-a-flood.md) | Fixed |
| A PUR got 3004 with no fault, or in a resize | 2 | 1 | [It overlapped its MME's ULR at another site](pur-yields-with-no-fault.md) | Open, and marked |
| An RDR got 3004 as a link was cut | 1 | 0 | [It yielded to a ULR or a purge](slow-report-is-refused.md) | Fixed |
| A ULR got 3002 on lossy links | 1 | 0 | [It yielded to an earlier ULR](later-ulr-yields-to-an-earlier-one.md) | Fixed within one replica. The rest is marked. |
| A held vector was refused | 1 | 0 | [A fifth other MME](fifth-mme-spoils-a-held-vector.md), whose AIR got 4181 after 0.76 s as a split healed | No fix is possible. Marked. |

The marks for that PUR and that vector rest on those descriptions and on doctored records. Neither case came again.

**The 4181s in a waiver.** Of 71, seventy were for ten subscribers that the audit keeps deleting. Each had a deletion under way or done when the second site crashed, and the first answer after the waiver showed it gone.
One was for a subscriber whose creation was acknowledged 26 ms before that crash, too late for the last site to hear of the commit. That site has no keys to use. Its only other answer, 5001, would be a guess, and makes a new SIM give up.

The check now excuses just those: a 4181, after two sites have crashed, for a subscriber that may have been deleted before, or whose creation at another site was acknowledged in the last 0.1 s. It ends 1 s after the waiver, or once the subscriber has been written again. Fifteen doctored records hold its edges, and eleven of them must fail.
A planted bug made a node ask the owner before it served an often changed subscriber. In a lab's `waiver`, the check reported 21 refusals, and excused 69 others.

Seed 1 on 4c8c7243, on a busy machine, had 71 failed requests. Ten were SRRs as a split moved. Another 53 came 15 to 23 s after the start, like the first row of the table at the top. None was traced.
