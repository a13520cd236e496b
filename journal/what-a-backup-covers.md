# What a backup covers is a logged fact

## Problem

A restore jumps 2^25 above the bounds that its folder has. A card that was raised further, and got vectors, gets those SQNs again. The guard against that lived in each shard's memory, and [gave way in four ways](bugs/backup-guard-forgets.md).

## Options

| Option | Verdict |
|---|---|
| Log every report of the follower | An idle cluster would write twice a second in every partition. |
| Log the followers, and still release a far card after a second | The alarm would be true, and the SQNs would repeat all the same. |
| **Log the followers and the raises that they lack, and refuse a far card** | Chosen. A report makes an entry only if it names a new follower, or covers a raise. |

`Coverage` keeps each row's sum of raises off the heap, since an import can raise millions beside a dead follower. The table goes once every follower has all of it. An AIR pays one comparison.

A restore in place raises every card by more than the limit. Beside a dead follower, that would have stopped all authentication. We first exempted its writes, which repeated SQNs. It now [lifts all rows once the followers know](a-restore-lifts-every-card.md). A write that lifts a low row to the surcharge counts only beyond that.

The age of a backup is not logged, since replicas read no clock. A shard that has not heard a logged follower says so. If no shard has, that is `BACKUP_BEHIND`.

A follower's id goes in a header, since an agent of 0.8.0 refuses an unknown parameter. A follower of 0.8.0 has no id, and keeps the guard in memory. Logging it under one shared id would have left that id behind after the follower's upgrade, holding cards for good.

A follower is logged with its first piece, and not with its first full backup, which can take over an hour. A restore logs its folder's follower at once, since that folder can be restored again.

## Costs

A card that has risen by over 12 million gets no vector while any follower is away, also at a site that was cut off in that moment. A folder that is given up must be ended by hand.

A live follower can also need more than that second. In one run of the drill `decline`, on crowded cores, 5 of about 10,000 requests in its calm steps got no vector. Its cards jump all the time. No SQN repeated.

## What is left

The cluster does not know of single files, so a card can still [go beyond their jump](bugs/card-beyond-the-jump.md). Nor does it hold anybody for a rise of a whole partition, such as a second waiver beside a dead follower.
