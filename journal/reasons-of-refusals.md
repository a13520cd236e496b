# The reason of a refusal

## Problem

No audit could trace its refusals. The nodes count them by cause, but nothing tied a cause to one answer. And 5012 stood for a shed SRR, for any refusal of a CSCF, and for an internal error, so the load and the simulator had come to accept it at any time.

## Options

| Option | Verdict |
|---|---|
| A log line for each refusal | A lone site refuses thousands a second. A limit on the lines would drop the one that is sought. |
| A cause from every place in the node that refuses | It would tell the kinds of `node_busy` apart, but needs a new field on the links. |
| **Error-Message, from what the agent already knows** | Chosen. The peer's own capture has it. The AVPs are encoded once, and only for the four results with several causes. |
| The same for shed requests | Their answers come by the million. So the lack of the AVP means "shed", and the two other places that write answers add one by the result alone. No new failure can come out bare. |

An agent that has given up an attempt turns any later refusal into "fate unknown". That had hidden just the audit's cases, so the call keeps the node's own word. A 3002 with `straggler` is thus a repeat that yielded.

## Cost

Three alternating pairs ran with one core a site and a site dead. At twice the peak a request took 10.2 to 10.4 µs before, and 9.5 to 10.4 after. Up to 17% of the CPU time was stolen, so they rule out only a large cost.

## What the drill's refusals were

We ran `outages` with seed 3 again, on 3 cores, and counted by reason. It is another run, so it shows the kinds of the earlier ones only by likeness.

| When and where | Refused | Reason |
|---|---|---|
| At healthy sites, after another was wiped | 2 ULRs, 14 SARs and 14 MARs | `notice_in_flight`: [a cancel of unknown fate](bugs/cancel-of-unknown-fate.md), or such an RTR |
| At all sites, in the 12 s after all three had restarted | 7 ULRs | The same |
| At one of those three, in 1.5 s as it came up | 152 requests, 4 of them AIRs | `node_busy`, `no_safe_vector` for MARs, and `no_node` for the AIRs. None was shed or timed out, which speaks against starvation. We infer that the site took peers before it had a second one. |
| The same | 1 ULR | `straggler` |
| At a site that was paused for over 7 s | 91 requests, none of them an AIR | [Shed](bugs/long-pause-refuses-young-requests.md), but for one `node_busy` |

All others were at a site that was alone.

## The checkers

| A 5012 to | Was a refusal | Now |
|---|---|---|
| An SRR | Always | If it was shed |
| A MAR, in the simulator | Always | If it had an AUTS, and the reason is `other_scscf` |
| Cx or Sh in the load, or any request under `--busy-code 5012` | Always | If it was shed, or a retry could end its reason; or as that MAR |

The planted bugs `srr-fails-inside` and `mar-fails-without-an-auts` are caught by seeds 1 and 7. `LoadTest` plants the first in its model HSS.
