# One mechanism for "a node serves this subscriber"

## Problem

An MME and an S-CSCF each had their own registration, guard against late requests, notices and cut-off: about 660 and 1,000 lines. Texts over the IMS need an IP-SM-GW, Wi-Fi calling an AAA server,
and 5G an AMF and an SMSF. Four more copies would repeat every bug that the first two have had, and most of those were in the parts that are alike.

| | MME | S-CSCF | IP-SM-GW | AAA server | AMF | SMSF |
|---|---|---|---|---|---|---|
| A rival | Wins | Wins by a MAR | Wins | Is told the holder, unless it says that this has failed | Wins | Wins |
| The one replaced gets | CLR | RTR | Nothing: Sh has no such request | RTR | A callback | Nothing |
| A bar, new keys or a swap | CLR or IDR | RTR | It ends | RTR | A callback | It ends |
| A changed subscription | IDR, DSR | PPR | A new number ends it | PPR | A callback | A callback |

The AMF's and SMSF's columns were from memory of TS 29.503. They were [built later](amf-registration.md).

## What is shared

A kind is a `NodeRules`: who may have such a node, a fingerprint of what the node is told, and its three notices if it has any. `Registrar` and `ServingTable` do the rest.

| Concern | Rule |
|---|---|
| Late requests | A write yields if it has taken effect before, or may be older than the kind's or the operator's last write to the subscriber. It passes if it would change nothing. Cx and Sh use the same class, `RecentWrites`. |
| Leaving | Only the stored node ends its registration. Leaving is noted even if nothing is stored, since the registration may still be on its way. |
| Order of notices | That of an S-CSCF's: a node cannot take a subscriber back while its RTR may arrive, or before it has answered one that ends the service. |
| Cut-off | After each put, and in a sweep after each change of the catalogue, the kind's two functions are asked again. No write needs to know the kinds. New keys and deletions always end a registration. |
| Swap | The old SIM has no APN from the first step on, so it is cut off. The new SIM inherits nothing. |
| Backups and the API | The registrations are a list in `ImsData`, which they already carry. A restore yields to any node that has written here, and takes every restored node as out of date. |
| Memory | One table for each kind, with a place only for subscribers who have had such a node. A bit for each row spares all others the search. |

## Options

None of the rejected ones was built, so they have no numbers.

| Question | Options | Chosen, and why |
|---|---|---|
| Where a registration lies | Columns of the hot row; a table beside it by row, as Cx has; a sparse table | Sparse. A table by row costs every subscriber of a partition once one uses it, and the hot row's flags are full. |
| Whether the S-CSCF moves onto it | Now; never; only what needs no new format | The last. Its rows hold the IMS's SEQ and three states, and its rules differ by level for three releases whose logs must replay. Moving them would keep all of that and add a conversion. So it shares the guard against late writes and the order of notices, and keeps its table. |
| Whether the MME does | | No. Its row is the way of every ULR. |
| How a notice keeps order with an SAA | By the SAA's route, as on Cx; by sending it again after 12 s | Again. It happens only within 12 s of a SAR, and saves eight bytes and a rule about abandoned calls. |

## SWx: a MAR that does not write

TS 29.273 has the first MAR store its sender, and refuse any other. That would make a MAR a write, which a site that is cut off must refuse. But every site is to keep authenticating, and a MAR should cost about what an AIR does.

| Option | Why not |
|---|---|
| Reserve the SEQ in the log, as Cx does | No vector in a split, and a round trip between sites for each MAR |
| Answer from the lane, and write behind the answer | An entry for each MAR, and a SAR at another site could overtake it |
| Let any server's SAR take the subscriber | A rival would never be told the holder, which is how AAA servers find each other |
| **The SAR stores the server, and only a MAR with AAA-Failure-Indication writes** | Chosen |

A MAR looks at the local copy. Only if that would refuse it does it ask the owner, since a stale refusal turns a phone away, while a stale vector registers nobody.
The price is that a server which has only authenticated gets no RTR when the keys end. So it gets one vector at a time, and no SAR is taken for 70 s after that end.
The MAR is an AIR with one more field, so it passes the same guards on keys, epochs and backups.

## PDN gateways and the SRVCC capability

| Question | Options | Chosen, and why |
|---|---|---|
| Whose gateways are stored | Everyone's, as TS 29.272 says; only a subscriber's that has an AAA server; everyone's once the cluster admits one | The last. A phone is registered on Wi-Fi only as it moves there, which is too late. A network without Wi-Fi calling would pay 80 bytes or more for each phone, and would lose the ULA's shared encoding, for nothing. |
| Whether a gateway is a kind of serving node | | No. It speaks no Diameter to us, so there is nobody to tell or to cut off. |
| Where the SRVCC capability lies | A flag of the hot row; a sparse table; beside the IMEI | In two spare bits beside the IMEI. Every ULR of a VoLTE phone has it, and that word is written anyway. |

A subscriber with a gateway has its APNs encoded for each ULA, as one with a static address has. That cost was not measured.

## What the first trial found

| Fault | Cause | Rule now |
|---|---|---|
| A takeover got 2001 though it was not stored, so the new server's SAR was sent to the dead one | The MAR ignored the log's answer, and skipped the log in a split | A takeover is a write. It gets a vector only once it is stored, or the owner knows of no other server. |
| A MAR for a subscriber that had just been created passed a bar, `denyWifi` and `roaming` | They were checked before the lane, which then waited for the row | They are among the lane's final refusals, which it checks in the step that issues. |
| An emergency call's gateway replaced its APN's | Only the NOR read Emergency-Services | The reader that both share has it. |
| A copy of a NOR undid a later SRVCC capability | Such a NOR left no stamp, and the agent dropped its T flag, as it did for a NOR with a gateway. My first fix had only the stamp, and passed its test, which played the agent wrongly. | The flag is passed on, and the NOR has its own stamp in a sparse table. The registration's stamp would have made failed-over ULRs yield to it. A late NOR is refused only if it might undo something, so a gateway still survives a failover just after the attach. |
| A duplicate of a SAR 13 without the T flag undid a later gateway | Its key was not kept | It is kept with the other SARs' keys. |
| A ULR without SMS alerted no centre that had waited since before there was a gateway | It looked only at UNRI | It looks at the list. |
| A first PUR that overtook a failure at the profile's gateway was no return | Only a registered gateway counted as one at which a text could have failed | Either counts. |
| A restore lost the RTRs and PPRs of a sweep that was under way | No backup holds a sweep, and the restored node counted as told | See below. |

For the restore, a backup could hold the fingerprint of what each server knows. That would spare most PPRs, but tie the backup's format to the encoding of a subscription, and put a hash into the API.
So every restored server gets a PPR, at the sweep's pace, as every MME gets a Reset. One that may no longer serve gets its RTR at once.
