# Which event changes a site's half of the INDs

## Problem

A site has ten INDs, in two halves of five, and changes halves at every restart. So one disk comes to use both. A successor without that disk's table then has no IND that is surely free:
[a rebuild](bugs/rebuild-loses-the-table-of-inds.md) or [an empty disk after a merge](bugs/merged-table-meets-an-empty-disk.md) spoils a held vector. Each costs one resynchronisation, and repeats no SQN.

The idea was to let the successor use the half that the lost lane did not. It already takes the half that the lost lane's last run did not use. The idea adds something only if restarts stop changing halves.

## The attempt

`experiments/one-half/one-half.patch` changes two lines. A table keeps its half for life, and a restart only gives free slots from the other end. Each new table takes the other half.

| Case, in the simulator | Today | With the patch |
|---|---|---|
| A rebuild while the old node is down | Spoils a held vector | Passes |
| An empty disk after a merge | Spoils a held vector | Passes |
| [A former holder](bugs/former-holder-gives-stale-vectors.md) that restarts alone with its old cluster file | Gives stale vectors | Passes |
| One kill just after a sixth MME got a vector, then one other MME | Promised to be safe | Spoils it in 1 of 12 tellings |
| 1,000 random seeds | Not run on that commit; 700 passed on a later one | 2 fail with a spoiled vector; they were not traced |

We had expected it to help only the first two. It would also make the merge of late tables needless.

## Why it was not taken

A slot reaches the disk up to 20 ms after its vector has left, and never on a full disk. After a crash, the lane cannot know which slots it has given in that time.
Five MMEs may have taken all five, so only five other INDs keep the promise that a held vector outlasts one restart of any kind. A disk that has crashed once has therefore used all ten, and when it is lost, any of them may be held.
With ten INDs, one of the two promises must give way, unless the slot is stored before the answer leaves or is stored elsewhere.

The patch moves the loss from a rare fault to the commonest one, and withdraws a promise to do so. It would hit only vectors of the last 20 ms, and may well spoil fewer in all. That was not measured.

## What could end it

| Design | Gains | Price |
|---|---|---|
| Flush a new slot before the answer | All three cases | After a site's loss nearly every AIR takes a new slot, so the usual AIR would wait for the disk. |
| Keep a spare slot reserved on disk | All three | Six INDs for each table, and a site has ten. |
| Copy each slot's record to a ring in the witness, and change halves only in a recovery | The former holder, since it cannot recover without learning of its successor. The other two only for a disk that has never been through a reboot. | A new witness format, one more write for a new slot, and a change of halves when the ring overflows. |
| Stream the table to a standby | The first two, but for the slots that are on their way | The standby itself |

None of these was built. A site that [rebuilds a lost node by itself](self-healing.md) has the cut-off holder stop instead.
