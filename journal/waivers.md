# Waivers that a mistake cannot turn into a loss

## Problem

On 0.6.0: split a from b and c, wipe a, and follow its alarms, which suggested waiving b and c. Each command exited 1 with
"the cluster is busy". After the heal all three sites had 0 subscribers. Three faults met:

- A replica stored a waiver on the operator's word alone, and could store two.
- A replica that met its own waiver dropped its data.
- The API sent the order to every shard, and reported the first that did not answer, though the others had acted.

The simulator had a waiver, but its operator was always right.

## Who decides

| Option | Why not |
|---|---|
| Check in the API that two sites answer | The check and the order are apart in time, and the nodes would still obey anyone. It is kept, for its clear refusal. |
| Commit the waiver through the log | A waiver is wanted just when nothing can be committed. |
| One replica proposes, and the other agrees if it does not hear the site | A proposal that is held up in a link could act long after the command had failed. |
| **The same, but both need the same order, which lapses after 1.5 s** | Chosen. Two commands typed at two lone sites do not add up either. |

Two more conditions came from asking what else the operator could be wrong about. A partition that waits for nothing is not waived, so
`hss site waive c` with one dead node touches only that node's partitions. And two empty disks do not agree: they would gain nothing, and fence the only copy.

## What the waived site does

| Option | Price |
|---|---|
| Drop its data, as before | It may hold the only copy of an acknowledged change. |
| Set each partition's files aside, and rebuild | No operator is needed, but partitions share one log, so it takes a new kind of file, which no tool reads. |
| Rejoin if the survivors' log covers its own | The survivors would have to keep their position at the waiver for ever. A dead owner's tail is seldom covered. |
| **Stop, and leave the folder** | One step for the operator, which the runbook already asked for. |

A waiver can still take an acknowledged change out of service: one that only a lost disk and the waived site had. No protocol can keep that, and the folder still has it.

## The other commands

| Command | Found | Now |
|---|---|---|
| `forget` | A try whose answer was lost was repeated, and the repeat counted 0. | The count says whether it is exact. |
| `forget`, `site drain`, `undrain`, profile changes | One busy partition made the whole command "busy". So did a busy repeat of a try in doubt. | They say in how many partitions the change holds. |
| Profile changes | A failed read after the write was "busy". | Unknown. |
| Any change through the command line | A broken connection was "no answer: check the address". | It adds that the change may have been made. |
| `restore`, `init`, `cluster remove-node`, `replace-node`, `--create` | Nothing. Each refuses a cluster or folder that has data, or leaves the old folder whole. | |

A store that finds damage [sets its files aside](bugs/damage-deleted-the-log.md). That counts as the one lost disk, and the replica then recovers.

## The mistaken operator

In the simulator he waives any site at any time, past the API's checks. A waiver that takes effect while another site has lost data ends the run, since no promise covers
two losses: that was 13 of 1,133 mistaken orders. Seed 6551 then seemed to show a waiver after its order had lapsed. The order had waited in a paused agent, and
its time rightly runs from when the agent takes it. The watcher was at fault.
