# A node that is given up is no lost disk

## Problem

A stand-in is granted its generation before it has any data, and that grant made the old replica drop itself. Beside a dead site, the data was then at one site until the copy had ended.
Release 0.8.0 covered that by counting such a node as a lost disk, in the promises and in the simulator. So a pause of 2.3 s used up the one loss that the cluster bears.
Three bugs followed: [a short pause](bugs/short-pause-drops-both-copies.md), [a node that returns](bugs/returning-node-drops-its-copy.md) and [an empty disk that copies it](bugs/empty-disk-copies-a-given-up-node.md).

## Keeping the copy

| Option | Verdict |
|---|---|
| Grant the generation only to a stand-in that has the data | Only a granted replica is sent data. It needs a third feed in Raft. |
| Let an operator give nodes up | Registrations would fail until somebody came. |
| Read the files that are set aside | They are a whole shard's, and only a person could say when they count. |
| Make the old replica a hand-over's heir | An heir wakes only when no sibling has data, so an empty stand-in would keep it asleep. |
| **Retire it, and compare logs** | Chosen. |

Raft's order of logs says which of two copies has every committed entry of the other. Generations do not, since a grant is no data and a try may never have been granted. Nor does SERVING, which a node that wakes still announces.
So siblings tell each other where their logs end on disk. A copy goes only when a recovered one reaches as far, and a replica that no owner is filling makes room for a better log.

A retired replica comes back as a promoted standby does, since a successor may have acknowledged more. It is copied in memory only then. A copy at every retirement would have stalled the shard in every move.

An heir takes no part in this. It may hold records that its sender never flushed, and would then outdo a sender that is right.

## Not following an older log

The copy is of no use while its node is silent, and two empty replicas would elect the suspended site's old log. So a report now says why it may fall short, and a recovery waits on that.
The reporter judges its own siblings. We first meant to pass on what nodes remember of generations, but a sibling that was cut off remembers too little, and cannot know it.

## Wrong guesses

- We took every generation that had been announced for a successor's. If the disk that granted it is lost, the old replica is never fenced, and is right to go on. It was then refused as outlived, and the agents sent it nothing.
  Nodes now remember only generations that have recovered, and an agent prefers a replica that serves to a later one that does not.
- The rule first applied only once some log had been reported, to spare a founding. An empty stand-in then voted for the suspended site, whose report it had not got.

## Cost

- Beside a suspended site, a lost disk waits while any node of its source's site is silent, unless [its siblings vouch](siblings-remember-grants.md). [So does a reboot](bugs/old-image-follows-a-given-up-node.md).
- A reboot at one site during a rebuild at the other waits for the silent node, its removal or a waiver.
- Two lost disks wait for a waiver if a witness shows that changes are gone. They used to go on by themselves.
- The source of a move keeps its memory and disk until the target has recovered.
