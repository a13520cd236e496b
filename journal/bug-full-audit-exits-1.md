# The full audit exits 1

**Found by.** Both default campaigns on f9c9d3f5, each on 10 cores of its own, but for a few short builds: seed 1 with agents inside the nodes, and seed 2 with separate ones.
They had 108 faults and 3.2 million first transmissions. No SQN repeated, nothing acknowledged was lost, and no query named a replaced MME.

All 96 violations were read in the records. No log of a process was kept, so a cause inside the HSS is inferred, and was then reproduced in a test.

| Violation | Inside | Separate | Cause | State |
|---|---|---|---|---|
| 4181 at the one site left in a waiver | 39 | 32 | It did not hold the subscriber | The check was wrong, and is replaced |
| SRRs got 3004 as a split moved | 16 | 0 | [A site that had been alone](bug-returning-site-refuses-for-a-moment.md) | Open |
| AIRs got 3004 after a waiver | 0 | 3 | [A burst was taken for a flood](bug-burst-in-a-stall-is-taken-for-a-flood.md) | Fixed |
| A PUR got 3004 with no fault, or in a resize | 2 | 1 | [It overlapped its MME's ULR at another site](bug-pur-yields-with-no-fault.md) | Open |
| An RDR got 3004 as a link was cut | 1 | 0 | [It yielded to a ULR or a purge](bug-slow-report-is-refused.md) | Fixed |
| A ULR got 3002 on lossy links | 1 | 0 | [It yielded to an earlier ULR](bug-later-ulr-yields-to-an-earlier-one.md) | Open |
| A held vector was refused | 1 | 0 | [A fifth other MME](bug-fifth-mme-spoils-a-held-vector.md) | No fix is possible |

**The 4181s.** Seventy were for ten subscribers that the audit keeps deleting. Each had a deletion under way or done when the second site crashed, and the first answer after the waiver showed it gone.
One was for a subscriber whose creation was acknowledged 26 ms before that crash, too late for the last site to hear of the commit. That site has no keys to use. Its only other answer, 5001, would be a guess, and makes a new SIM give up.

The check now excuses just those: a 4181, after two sites have crashed, for a subscriber that may have been deleted before, or whose creation at another site was acknowledged in the last 0.1 s. It ends 1 s after the waiver, or once the subscriber has been written again. Fifteen doctored records hold its edges, and eleven of them must fail.
A planted bug made a node ask the owner before it served an often changed subscriber. In a lab's `waiver`, the check reported 21 refusals, and excused 69 others.

**The vector.** The record shows only four other MMEs that site b served while it was held. A fifth had asked site c as a split healed, and got 4181 after 0.76 s. The INDs that b gave later fit its having served that AIR too.
The audit counts an unseen AIR only if it got no answer or 3002. Counting a 4181 that took over 0.2 s as well, on the same evidence, explains this refusal. That would widen an excuse, and was not done.

**State.** One short run of `cut`, `lossy_links` and `waiver`, on a machine with a load of 100, had no violation in the waiver. Two ULRs of
contended subscribers got 3004 after 0.54 s in the cut, which fits the rule of half a second. A campaign can still exit 1 for each row that is not fixed.

**The next run.** Seed 1 was run again on 4c8c7243, with agents inside the nodes, on 10 cores of a machine whose other cores and disk ran many labs. It exits 1. The 23 checks that held include all those of SQNs, data and routes.

| Failed first transmissions | When | Cause |
|---|---|---|
| 53 ULRs and SRRs | With no fault, 15 to 23 s after the start | Untraced. Five other labs were starting then. |
| 10 SRRs | As a split moved | It looks like the site that had been alone, above |
| 4 ULRs, and 2 more requests | A kill on lossy links, and one in a stall | Untraced |
| 1 ULR | A cut link | Probably [a change that was then undone](bug-overtaken-entries-isolate-a-follower.md) |
| 1 ULR | A rolling restart | Untraced |

Both shapes are still to be run on a quiet machine.
