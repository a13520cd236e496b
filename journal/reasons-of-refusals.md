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

## The checkers

| A 5012 to | Was a refusal | Now |
|---|---|---|
| An SRR | Always | If it was shed |
| A MAR, in the simulator | Always | If it had an AUTS, and the reason is `other_scscf` |
| Cx or Sh in the load, or any request under `--busy-code 5012` | Always | If it was shed, or a retry could end its reason; or as that MAR |

The planted bugs `srr-fails-inside` and `mar-fails-without-an-auts` are caught by seeds 1 and 7. `LoadTest` plants the first in its model HSS.
