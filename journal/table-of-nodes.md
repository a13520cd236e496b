# Every event, for every kind of node

## Problem

Testers, which were models, found over twenty bugs in 0.9.0 with one cause. The MME's rules for new keys, restores, migrations and late requests had been learnt over several releases, each where its event happens.
[The later kinds of node](serving-nodes.md) were told only of puts, deletions and edits. Nothing showed that a rollback or a Reset had passed them by.

## The table

`NodeKind` has a method for each event, and none has a default. `Nodes` takes an event to the MME, the S-CSCF and the four `Registrar`s. `NodeTableTest` has the table as text, and plays each cell through a snapshot.

| Option | Verdict |
|---|---|
| Add the missing calls where the MME's rules are | That is how the gaps came about. |
| Move all of the MME's rules behind the interface | A write can be refused for want of room for its cancels, and an IDR needs the record as it was, so those rules run before the write. Seven levels of logs must also replay with their notices in the same order. |
| **One interface, with the MME's part of a write left in `Provisioner`** | Chosen. Two of its methods are empty, and say why. |

Writing the table out found cells that no tester had tried:

| Cell | What was wrong |
|---|---|
| An old SIM's MME, while the new SIM is at an AMF | Its ULR waited for the cancel, and then took the phone. Beside another MME it is refused for good. |
| An AMF that purges a revoked SIM by itself | The new SIM still waited for it. |
| A dead AMF that the phone had left | It held both cores back after new keys. Such an MME holds back only itself. |
| A repeat on Cx without the T flag | One move has two writes, so it had pushed the original MAR's key out. |
| A second PUR | It left no stamp, so the ULR between the two undid it. |
| A report about a former IP-SM-GW | It marked the successor as not reachable. |
| An AAA server after a restore | No bar reached one that the backup lacked. |

## Doubted registrations

A single file may be days old, and a phone moves unseen while another HSS has it. Yet the node that was last known is the likeliest to have the SIM.

| Option | Verdict |
|---|---|
| Keep the registration, as 0.9.0 did | Texts go to a node that has left, and an AAA server turns its successor away. |
| Drop it, as the MME's is | A bar then misses every AMF whose callbacks do not name the SUPI, and no change reaches any. |
| Have every such phone register again | Millions of notices at once, before the cluster is open. |
| **Mark it as doubted: it gets every notice, and no answer names it** | Chosen, in a spare bit of its row. A gateway or an SMSF gets no notices, so it is dropped. |

After a single file's restore, a phone on 5G so gets no texts until it registers again. TS 29.503 has a callback for lost data, which is not built.

## Nodes that were lost track of

`Suspects` does for AMFs and AAA servers what `Unlocated` does for MMEs. While a subscriber's registrations may be lost, the end of its service goes to each node that the partition knows, and to each that shows itself later.
The first version asked the table which nodes serve anybody. A bar could end an AMF's last registration there, and the next bar then missed it. So the list is kept until `hss reset --finish`.

## The S-CSCF

Its name stays after a single file's restore and after a rollback. A wrong name loses the calls of a phone that has moved, and no name would lose those of every phone, until its next refresh. But it no longer turns another S-CSCF away.

At first one that was lost track of got no RTR. Kamailio answers none for a user that it lacks, so each bar would have left a notice for good, and held the next registration back for 36 s. It now gets [an RTR that does neither](bugs/bar-misses-a-lost-scscf.md).

## What cannot be fixed

| Case | Why |
|---|---|
| A lost AMF whose callbacks do not name the SUPI | Such a callback names one phone's context, and only the lost registration had it. A deregistration has no SUPI in its body, so a call to another phone's callback would drop that phone. |
| A phone that has changed its S-CSCF since the backup | The backup is the same whether or not it has. Cx has no Reset, and no request that asks who serves a user. A PPR could show that the old one does not, but no call would reach the phone for that. |
| An emergency session's gateway at a lone site | A write needs two sites, and the call must not wait for them. An unknown SIM has no record, and no MME would ask for one. So the answer leaves `pgwFqdn` out. |

## What a node knows

Level 9 had 44 bits, of which 16 stood for what needs a new registration, and added up the hashes of the APNs.

| Option | Verdict |
|---|---|
| Keep the subscription that each node was told | About 300 bytes for each phone, or a table of shared ones that a subscriber's own rates overflow |
| A version of the subscriber and of the catalogue | Any edit would tell every node, also those that it does not concern. |
| **Two hashes of 64 bits, each of every byte in its order** | Chosen. A change is compared only with its predecessor, so one in 2^63 is missed. A gateway's is its number itself. |

They take 16 bytes for each registration of an AMF, an AAA server or a gateway. A sweep at the start of level 10 gives them to earlier registrations.

## Cost

A subscriber with none of these nodes has a few more tests of a bit in a put. No AIR, CLR or SRR has changed its way, and a ULR only while an old SIM's cancel is owed. Nothing was timed.
