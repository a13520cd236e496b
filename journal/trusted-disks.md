# Trusting a disk after a reboot

## Problem

A reboot takes the witness, so the disk may be an old image, and a recovery asks both other sites. After a power cut from which two sites return, those two therefore served nothing, AIRs included, until somebody waived the third.
A host that rebooted within a minute of another site's death stopped its partitions in the same way. No protocol can tell an image from a reboot. Only the operator knows whether images are ever restored, and `trustDisks` lets them say so in advance.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Treat a reboot as a restart | The least code. But the word is then relied on at every reboot, also when both other sites could have exposed an image. One mistake would overwrite data on a healthy cluster. |
| Waive the silent site by itself after some seconds | It reuses a tested protocol, and would also cover a suspended site that returns as a second dies. But a waiver raises SQNs by 16.8 million, ends the tokens, puts all numbers in doubt, and stops the third site when it returns. It also fences a site that may be back in a minute, so that a later fault blocks where plain Raft would not. |
| **Recover as always, and do without a site that has not reported after 1.5 s** | Chosen. While all three sites answer, nothing changes, and an image is still found out. |

## The rule

Two whole disks may do what two restarted processes may do. `Trust` therefore asks for four things.

- **Our disk is the one that the replica last served from.** A promoted standby or a woken copy also "may be old", and after a restart nothing told it from a rebooted disk. So the log has a record of its own, `Rebooted`. It is written with the setting off too, so that the setting can be turned on after the power cut.
- **No peer knows a later generation of our site.** Otherwise a stand-in has served since, and this disk is whole but outlived. We first compared with the last generation that the disk had taken. But each start takes another, and a tester, a model, lost ten ULRs with 18 starts in a split. The record now keeps the generation that last served.
- **The peer's disk is whole by the same rule,** which its report says.
- **The peer was neither suspended nor waived,** since it could then have missed our successor.

The recovery still commits an epoch above the ceiling. At a lone site nothing can be committed, so the lane takes the next epoch, as after a restart, and changes halves. It jumps when a link returns. A node with siblings does that [only while they answer](bugs/trusted-reboot-changes-halves-unseen.md).

## When the word was false

A returning site may then hold committed entries that the other two lack. Raft's follower never compares what it has committed, so it would have gone on with a different state, in silence.

A recovery on trust raises the term by 2^20, as a waiver does. Each log remembers the last entry before such a jump, also after it has dropped that entry, and snapshots carry the list (`Eras`).
A follower whose log ends in an earlier era takes nothing until the owner has confirmed its last committed entry. That costs it one round trip, once. If the owner lacks the entry, it logs the loss, which raises `CHANGES_LOST` and the SQNs, and the returning node stops and keeps its folder.

- We first meant to keep the fork in the state machine. The third site can arrive before any entry says so, whereas the log has the jump from its first moment.
- The returning node waits 3 s before it stops. Otherwise its first partition would end the process before the others had shown their owners anything.
- An entry that the third site had stored, but did not know to be committed, shows nothing. Nor can anything take back an SQN that was repeated before that site returned.

## What it does not cover

A site that was suspended, and returns as a second one dies, still waits for a waiver. The danger there is no image: the dead site may only be cut off, and would let a stand-in of the survivor recover from it alone.
The survivor's siblings would first have to note that they must not. That is a mechanism of its own. We had expected standbys to keep a single host's absence from leading there. They do not, since with three sites alive a host is given up only after 300 s. On real processes without the setting, a host that was off for 70 s as a site died left half of the attaches failing. Promoting a standby before its site is suspended would close that.

## What it showed

- 601 random runs in which the cluster trusts its disks had 373 recoveries on trust, and no violation.
- We expected a story with a rebuilt node to need the second condition. It passed without: by the time that a peer counts the stand-in, it nearly always knows that the old disk lacks entries. Only a test of the bare replicas reaches the gap between the two.
- On real processes, at 1% of the peak on crowded cores, two sites served 2 s after their first answer to a status request, which came 13 s after their start. The rest is the start itself.

## Refusing at once

A partition without an owner held each request for 1.5 s, and an MME's three tries took 4.6 s. It now refuses at once after 6 s without an owner. No election takes that long, and a shorter limit would refuse requests that a wait still saves.
