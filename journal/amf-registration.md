# The AMF's registration

## Problem

A 5G phone is served by an AMF, and moves between AMFs and MMEs. The second promise must hold across both cores. Three things differ from S6a:

- No request has a mandatory identity, and no connection keeps our notices in order with our answers.
- Open5GS's AMF turns any error on a registration, 503 included, into an invalid SIM.
- One registration is several requests, and its callbacks differ for each subscriber.

The AMF became [one more kind of serving node](serving-nodes.md). Its rules are in `Amfs`, and the registration, the MME's cancel and the former AMF's notice are one entry. The rejected options below were not built, so they have no numbers.

Level 10 has [changed](table-of-nodes.md) the fingerprint, the restores, and for whom a new SIM waits.

## Who an AMF is

| Option | Why not |
|---|---|
| Its instance id, as TS 29.503 has it | A restarted AMF has a new id and its old callback. It would be told to drop the phone that it has just registered. |
| Its callback | An opaque one differs for each phone, so each notice would get its own queue in the backlog. |
| Its GUAMI | One AMF may have several. |
| **The GUAMI names it, and any one of the three makes two registrations the same AMF** | Chosen. The same test decides who is told, whose debt is dropped, and who is held back. |

Tables, notices and backups hold a peer as a `Host`. An AMF's has the GUAMI as its name, and the id and both callbacks where a realm would be. That is a stretch, but no notice's row, snapshot or backup needed a new field.

## Memory

A callback with the SUPI in it is a template, and one record serves all of that AMF's phones. A subscriber on 5G has 23 bytes in `ServingTable`, 19 in `RecentWrites`, and 5 to 8 in their index: 47 to 50 by the layout, against a goal of 40.
Dropping the third request key and the index of the last return would save 10. We kept one layout for all kinds. Any other subscriber costs at most a bit.

A record that is no template is stored whole, in about 200 bytes more. So is one that finds the partition's 512 places full. The first design refused those as busy, but an AMF that put a token beside the SUPI would then have locked every other AMF out.

## Subscriptions

Open5GS subscribes after each registration, with a second callback. Logging that would double the writes.

| Option | Why not |
|---|---|
| A map from AMF to template in each partition | It needs a bound, a place in backups, and a second way for opaque callbacks. |
| **The template is part of the AMF's record. Each agent thread remembers it, and adds it to that AMF's next registrations.** | Chosen. The subscription then finds itself stored in the local copy. |

In a lab with 60 ms between sites, curl took 65 to 77 ms for a registration, 68 ms for a thread's first subscription, and 2 to 6 ms for its later ones. An AMF that never subscribes has the phone register again at each change.

The remembered template is a guess. One with a context's id beside the SUPI replaced other phones' subscriptions, whose changes then got 404 and were lost. So two phones must have shared it, and it never replaces a stored one.

SMFs' subscriptions are not stored, since that would be a write for each session. So 16 bits of the fingerprint of what an AMF knows stand for the DNNs, slices, static addresses and `sms`, and a change in those has the phone register again.
A fingerprint cannot tell an added DNN from a removed one, so both do. A collision, once in 65,536, leaves only the notice of the change.

The reads of the subscription go through the owner, and cost a round trip each. A local read could miss a change from just before the registration, of which no notice would ever tell. Remembering the registration's index at the agent
would close that only while both requests take one way, which an SCP does not promise.

A read can show an edit that the sweep has yet to bring to that phone's AMF. If the edit was then undone, the fingerprint matched again, and the AMF kept the wrong data for good.
So such a read first has the sweep's step done for its phone, in an entry of its own. A notice that is owed already is built as it leaves, and had the same gap, as had the PPRs of Cx and SWx. An edit now spoils the fingerprint of each phone that is owed one, so the sweep tells it in any case.
The SMSFs have a sweep of their own, which drops one without a word. It now reviews that phone's AMF in the same step.
Doing the first in the registration would miss reads that follow none, and telling every unswept phone after a second edit would tell those that neither concerned.

## Never busy

`UdmCalls` repeats a call until its sender's deadline, and then gives no answer. A repeat that looked new could take the phone back after 10 s, and one marked as a retransmission would yield to everything of the last 70 s, which is every returning phone.
So each carries its true age, and its entry names the last entry before that time. A request that has yielded is not repeated.
One that is known to be over 70 s old cannot be dated, and always yields. An AMF whose clock is that slow so loses the requests from which an agent's thread learns the offset.

A phone that returned to its AMF before the move was stored got no answer. Its registration met the notice of that move, and its repeat, dated by its arrival, yielded to the move itself.
Repeating it undated for 0.5 s would have let it take the phone from a third AMF. So the node now holds it until the notice ends, as it does a ULR, and dates it by its first entry, which was in order.

An AMF's registration stamps the MME's row, so a late ULR yields to it by the rule that it already had. The other way round, the registration reads that stamp.

## Notices

A notice is ordered as an RTR is. While a copy may be on its way to an AMF, that AMF cannot take the phone back. A copy that is not on its way is dropped when it does.
One that leaves within 12 s of the AMF's registration is repeated after that time, since it may have overtaken the answer.

That keeps the record right, and cannot protect the phone: it is at the AMF before we hear of it. Dropping old notices of mere moves would narrow that window, but an AMF that was away would then keep its phones for good.

After new keys, every registration in either core waits until the old SIM's AMF has accepted its withdrawal, since that AMF would hand the context to any other. An MME's withdrawal holds AMFs back likewise.
Only an initial one is then accepted. At first all were, so a move that had already taken the old SIM's context only had to wait. It is now refused for good, as such a ULR is.

### An AMF at a new address

An AMF that restarted with its GUAMI at another address never got its withdrawals, so a new SIM was locked out of both cores for good, and a phone whose bar had been lifted out of that AMF.

| Option | Why not |
|---|---|
| Drop the debt when the GUAMI has a new instance id | An AMF with a shared store keeps its contexts through a restart. |
| Send every notice to the GUAMI's last address | It needs a map in each snapshot, and a notice of a move could reach the AMF that has the phone under a second GUAMI. |
| Let the agent remember addresses | The thread that carries a notice may never hear from that AMF. |
| **A request that waits for a withdrawal that has failed gives it a new address** | Chosen. The old address is always tried first, and the debt itself changes, so every rule of order still holds. |

The address is that of the request, if it is the same AMF's. Otherwise it is that of the GUAMI's newest registration in the partition.
`MovedAmfs` first searched the rows for that, and only if some template showed a move, so it missed an AMF with opaque callbacks. Searching always would decode a partition's every such record for each held request.
So the snapshot has the map after all, of the last 512 GUAMIs. It replaced the search, and is less code.

### A change that the AMF will not take

It was repeated for ever, and the phone kept its old data. An error now has the phone register again, as with an MME.
Counting every refusal would have needed no new status list, but would deregister the phones of an AMF that is only overloaded. So 408, 429 and 503 do not count.
That let an AMF which fails every callback lock its phones out, since it then refused the deregistration too. Three such errors now count as three silences do: the notice stays owed, and holds only a new SIM back.
Silences to a change do not count, unlike an MME's: our own faults cause them too, and the model would have had to excuse a deregistration at any time after a change.

## Purges

An AMF answers a notice with a purge, which can arrive after the phone's return, and nothing tells it from a true one. If a purge erased the AMF, a wrong one would hide the phone from the next bar.
So it only sets a flag, and a purged AMF gets every notice. It is ignored for 12 s after a registration that may be a return.
The flag passes to the notices that are owed to that AMF, so a new SIM does not wait for one that had purged the phone before it moved on.

## Restores

A backup holds the AMF, the SMSF and what is owed, and each restored AMF gets a notice of change. TS 29.503 has a callback for lost data, which is not built. While the MMEs' Reset is unfinished,
the end of a subscriber's service goes to every AMF with a template, unless one has registered that phone since.

"Since" first meant that the row had no write of an AMF, which is true only in a new cluster. After a waiver, a barred phone that had ever been on 5G so kept its service. A bit for each row now says it, and each loss clears them all.

So does the loss of 5G or of roaming, to the AMFs that it concerns. Telling them at any change of a subscriber without 5G would be simpler, but one edit of a large LTE tariff would then owe millions of notices, and hold bars up.
So the change itself says that it has taken some AMFs away, and the sweep of the plans carries that.

## Texts

The SMSF shares the MME's waiting list and flags, and needs no client for the AMF's reachability events: the hold that follows a report of absence ends by asking the centre to try again.

## The ULR

Its entry had no spare flag, but the byte that says "retransmitted" had seven spare bits. A partition that has never had an AMF tests one null field, and any other one bit.

The cost to an LTE-only load is not settled. Two alternating pairs of runs, at 142,500 requests a second on two sites of one core, took 9.0 and 7.3 µs a request before, and 7.4 and 9.5 after.
The host stole 0, 32, 56 and 9% of the time in them, so they rank nothing.

## What the simulator found

| Fault | Cause | Rule now |
|---|---|---|
| Late registrations took phones back, and so did late ULRs of subscribers who had never been on 5G. It showed in 5 of the first 93 runs. | A 5G entry's own date was taken for the owner's horizon of retransmissions, in the whole partition. The tests of the state set that horizon by hand, and all passed. | Only a late request has a date, and it is marked as its own. |
| A phone that was registered in both cores lost its AMF, in 3 of about 1,100 runs | Its ULR was written at level 8 as the upgrade was finalized, and so had lost its flag. I had thought that window too short to matter. | A ULR says either that the AMF stays or that it goes. One that says neither is refused while there is an AMF. |

Reading found a third: a notice of change that was owed to an AMF which then restarted had no callback, and left as a deregistration that nothing held back. It now goes to the earlier callback.
The first model also gave a dated repeat a new request key, and so blamed the product for copies under 100 ms old. A timestamp is the key too.

A later seed had a ULR stuck for 0.9 s on its MME's own connection. It reached the agent 57 ms before another, and the model, which dated it by its sending, called that a take-back. It now dates it by its arrival, as it does an AMF's.

After the first changes, 1,385 runs with AMFs broke no rule of 5G, in 124,000 queries and 36,000 deregistrations.
