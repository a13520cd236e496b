# Which event changes a site's half of the INDs

## Problem

A site has ten INDs, in two halves of five, and up to 0.7.0 it changed halves at every restart. So one disk came to use both. [The last section](#what-was-built) has today's rule. A successor without that disk's table then has no IND that is surely free:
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

At first none of these was built, and a site that [rebuilt a lost node by itself](self-healing.md) had the cut-off holder stop instead. That broke promise 4: a site of two nodes with one down gave no vectors in a split.

## What was built

A node that is cut off and its stand-in must both issue, and each may restart, with no word between them. So the stand-in must know the old node's half, and neither may leave its own.

| Option | Why not |
|---|---|
| Restarts change halves, but a node in doubt goes back to the half that it last reported | It cannot know whether its last report was committed. It would also reuse the slots that its crash has lost. |
| One fixed half for nodes in doubt, the other for stand-ins | Half of all rebuilds would land on the INDs of the vectors that MMEs hold. |
| The stand-in issues nothing while the old node is silent | Every AIR of a lost host takes a wide-area trip for days, and none is answered in a split. |
| **Only a recovery changes halves** | Chosen. A recovery issues nothing until its entry is committed, so the log always knows the half. |

That takes three parts.

- **`SlotRing`.** A restart may keep its half only if it loses no slot. So each change goes into a ring in the witness before the answer leaves: three stores to memory, and no flush. A node without its witness recovers anyway.
  The ring has 32,768 entries of 16 bytes. At the peak, with 4 shards a site, that outlasts a stall of 6 s or more. We had expected a new format, but 0.7.0 maps only the start of the file, so it works before finalizing too.
- **`Issuers`.** The log has the set of nodes that may use each half. A lane takes a node off once it says that it lacks the partition. A mere count would have needed all nodes to answer, so one dead host would have kept every half taken.
- **`Halves`.** A recovery changes halves unless only its own is free. A move and a hand-over bring the whole table, and keep theirs.

The simulator's new check, that a replica which is cut off sends no AIR away, failed 3 of seeds 1 to 100 under the old rule.

The ring costs nothing that we could measure. With one core a site and a site dead, three alternating runs at twice the peak took 10.4, 10.2 and 10.2 µs a request before, and 10.3, 10.3 and 10.1 with it.
The host stole up to 13% of the time, so the waits of those runs rank nothing.

### What is left

The last two rows were later ended by [a spill of the ring](spill-of-the-ring.md) and [a copy in the log](inds-in-the-log.md).

| Case | Cost | Why it stays |
|---|---|---|
| A stand-in whose disk is full or hung loses power while the old node is silent | It keeps its half, so a vector of its last 20 ms can be spoiled if it is held. | Otherwise it [flushes before each answer](bugs/stand-in-loses-its-last-slots.md). Here that could fail the AIR. |
| The stand-in is lost too, and the third holder is in a split | If the first holder is alive with its MMEs, cards can refuse its vectors. | Three issuers need 15 INDs. Outside a split the third leaves its AIRs to a site whose half is not shared, so two such sites do not pass them to each other. |
| The ring overflows, the process restarts, and the node is cut off before it has reported | It has changed halves unseen, so its stand-in takes the same. | Staying would spoil vectors in the far commoner case that nobody replaces it. The first start after 0.7.0 is the same. |
| A reboot, and then a rebuild | The stand-in returns to the half from before the reboot, without its table. | That disk has used all ten INDs. |

## One remedy for the three open cases

The overflow, the rebuild after a reboot and the [empty disk after a merge](bugs/merged-table-meets-an-empty-disk.md) each begin with a lane that leaves its half, in case it has lost slots.
`experiments/one-half/flush-first.patch` has every lane flush a slot before the answer, and keep its half through any restart or reboot.

In the simulator, no card then refused a vector in those three stories. But a full disk can flush nothing, and a split still demands its vectors. In `aLaneChangesHalvesIfTheWitnessHasOverflowedToo`, one restart then gave a held vector's IND to the very next MME.
A power cut would do the same, and so would an old image. That breaks the promise for a single restart in order to keep it for several, and every AIR would wait for the disk. It was left out.

These were weighed, and not built.

| Design | Would end | Why not |
|---|---|---|
| Stream the table to another site, which gives it to a successor | The rebuild and the merge, for slots that were given outside a split | Every empty disk would become a merge, with held vectors at both ends. A slot from a split, which the opposite order protects today, could then go to the first other MME. It also takes 20 bytes a subscriber. |
| Spill the ring to a file beside the witness, by row | The overflow | It grows to 16 bytes a subscriber on a memory file system that the host needs, just while the node's disk is out of order. |
| Keep the half through a reboot that followed an orderly stop | The rebuild and the merge, after planned reboots | Images are taken after such a stop too, and power cuts would remain. |
