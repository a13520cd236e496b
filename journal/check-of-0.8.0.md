# The check of 0.8.0

A model that had written none of the product ran [the audit](../verify/audit/README.md): both campaigns, an upgrade from 0.7.0, and all seven drills. Each ran once, on 66ed0a41. None had the later fix 95ff3ba9.

No SQN repeated, nothing acknowledged was lost, and no query named a replaced MME. **The drills found three kinds of wrong answer, and all but [the write of a revoked token](rights.md) are open.**

| Run | Cores | Diameter requests | Exit | Violations |
|---|---|---|---|---|
| Seed 1, agents inside, 59 faults | 12 | 1,530,478 | 1 | [3 failed requests](bugs/full-audit-exits-1.md) |
| Seed 2, separate agents, 61 faults | 12 | 1,577,906 | 1 | 5 failed requests, and a resumption of 1.07 s |
| Seed 1, upgrade, 16 faults | 10 | 728,657 | 1 | 90 failed requests |
| `outages` | 2 | 72,710 | 0 | |
| `rights` | 2 | 52,580 | 1 | 1 write and 1,853 lines of one feed, for revoked tokens |
| `lost_nodes` | 2 | 100,638 | 1 | 1 vector of old keys, and 2 held vectors |
| `standbys` | 2 | 110,820 | 1 | 2 vectors of old keys, 2 held vectors, and 4 failed requests |
| `slow_nodes` | 2 | 30,327 | 1 | 27 failed requests and 1 unknown T-ADS in the drain, and 2 alarms that did not come |
| `disasters`; `decline` | 2 | 15,599; 9,797 | 1 | The background load did not start, 3 and 2 times |

Beside these, the load sent 30,000 requests a second in a campaign, and 1,000 or 2,000 in a drill. The drills were starved: the cores of `lost_nodes` were 96% busy on average.

## Wrong answers

**A node that was not cut off used old keys**, which breaks promise 3. The three AIRs were sent 81, 142 and 291 ms after new keys or a deletion had been acknowledged, all to b-node1, in 29,351 checks.
In the first case the other five agents gave the new keys. That PATCH had taken 2.9 s, the cores were full, and the node kept finding its peers held up. We infer that a starved node takes itself for cut off. We did not trace that in the code.

**A revoked token stored a subscriber.** Its PUT reached a cut-off site 8.3 s after the revocation, and got 201 after 2.2 s, as the split healed. Its next call got 401. We infer that the agent judges a token only when the call begins.
Also, a site that had been paused during a revocation fed that token's reader until 1.0 s after it, where the drill allows 0.5.

**Four held vectors lost their IND** to another MME, though at most 4 others had fetched. Three did so after a node was killed and started in a split, while its site's other node was down. The fourth was held across a stand-in, its site's restart and the node's return.
The load knows nothing of faults, so we cannot say whether [the stated limits](../docs/development/corner-cases.md#held-vectors-and-restarts) cover them. Each would cost a resynchronisation.
The campaigns' loads found nothing, so [the seven violations in a resize](audit-of-keys-rights-and-the-relay.md) did not come again, and stay untraced.

## Other failures of the drills

| Failure | Evidence |
|---|---|
| 27 requests in a node's drain | 19 `held_up`, 4 `straggler`, 3 `unconfirmed` and 1 `no_safe_vector`. The cores were full. |
| 4 Cx and Sh requests in the first calm of `standbys` | 2 `unconfirmed`, 1 `no_node` and 1 `no_safe_vector` |
| A stalling node raised neither NODE_SLOW nor STANDING_IN | No node logged a probation. That is not traced, and **eviction went unchecked**. |
| The load ended with "the lab has only 0 subscribers" | The drill makes an empty lab for each restore, which `hss load --dir` refuses. This fault of the script is not mended, so no load ran after a restore. Every other check that ran held. |

No SRR was shed in either flood, so the check Shed had no case. Finalizing without a site and `brief_stalls` did not run.

## Tests that were replaced

These were read, and not run.

| Change | Verdict |
|---|---|
| Cx takes only 5012 as in doubt; a ULR that its own copy races is no longer excused | Stricter |
| The JDK's parser judges the fuzz of `UpdateDataTest` | Stricter |
| An SRR may get 5012 in a flood, and for 2 s after | Looser, as the manual allows. It does not read Error-Message, so an internal error passes there too. |
| The Erlang dictionaries allow Error-Message | Looser, as they must be. They also allow it in a success. |
| `GarbageBudgetTest` | Stricter by its single run and its count of objects. Its limit of bytes has 0.8 MB more slack. |
| A drill's `insist` tries 400 times, where it tried 100 | A looser bound on an outage of the API. No check rests on it. |
| A drill waits 3 s before it closes its peers | As strict |
| `ShTest` gives the next sequence number | As strict. A new test has the stale numbers. |
| `ReturningSiteTest`, `waiting-request-looks-new.patch`, `AbandonedWritesTest`, `PeersInConsoleTest`, `ProvisioningTest` | As strict |
