# A restore lifts every card at once

## Problem

A folder covers a card while two things hold: the card's net SEQ is near the one that it has, and it knows the partition's total surcharge. Restores [broke both](bugs/raises-beside-a-stopped-follower.md).

## Options

| Option | Verdict |
|---|---|
| Count a restore's rows like any raise | A stopped follower would hold every card. |
| Remember in each row which surcharge it has had | Every row grows, and the second folder still lacks the total. |
| Make no jump in the cluster that was backed up | Unsafe after all three sites went back to old images. |
| Refuse if a follower is behind at the start | It can die just after the check. |
| **Announce the surcharge, wait for the followers, then raise the epoch with it** | Chosen. |

The epoch rises as for a waiver, so no row lags and no write needs an exemption. The log refuses the raise until each follower has reported the announcement, which its pieces state. The folder that is being restored has a note, and is not waited for.
The command first goes through these steps with no surcharge, so the usual refusal leaves no note.

A lift keeps what a card had gained unseen, where a written bound absorbed it. So a later restore into another cluster counts the time from before the lift. A subscriber that the backup lacks is lifted too, so a restore leaves ended only what every partition had ended.

## Costs

- A whole restore waits for the other followers, and is refused after 10 s.
- Subscribers that the backup never saw jump too. If another cluster's backup brings a total over 2^28, they resynchronise.
- After a waiver in some partitions, a restore in place revives that much of an ended surcharge.
- Two folders still know nothing of each other's restores into new clusters, unless they share a ledger.
