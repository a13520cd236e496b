# Tariffs, roaming agreements and a larger catalogue

## The problem

A profile had seven fields, and each was spelt out in its record, its codec, the API, the AVP writer and the withdrawal flags. Roaming was one boolean.
All profiles travelled in one message, so the catalogue was full at 860 profiles of five APNs. A subscriber's row has no spare bit, and formats up to level 6 are frozen.
Only the options in bold were built. The others' figures are sums, not measurements.

## Where a field is declared

| Option | Verdict |
|---|---|
| A component of `Profile` for each | Five places for each of 24 fields. |
| Store AVPs as the operator's bytes | An agreement must read and change them, and an error could not name a field. |
| **One row of `Attribute`, with its value as checked text** | JSON, CSV, options, bytes, AVPs and DSR flags follow the row. Text is parsed only when a tariff is first worked out. |

The old fields keep their layout. A profile without attributes has exactly the bytes of level 6, and any other item begins with a negative number, where a profile has its name's length.
So calls, pages and backups carry every kind with no further frames. The same trick, in spare bits, serves `Subscriber` and `ServingNode`.

## Where a roamer's network is kept

A changed agreement must know where each phone is, and an IDR must know 11 more features of its MME.

| Option | Cost |
|---|---|
| In the row | 4 bytes a subscriber, or 160 MB at 40 million; as many in each ULR's entry; two layouts of a row |
| Read it from the MME's realm | Nothing, but real MMEs' realms [often name no network](reading-s6a.md) |
| **In the MME's shared record** | Nothing in the row or the entry, since the fingerprint covers it. An MME takes one of a partition's 8,192 places for each network that it names. |

## A subscriber's own fields

| Option | Verdict |
|---|---|
| A map by IMSI, as for static addresses | Each such ULA would be encoded anew, and every rule that reads the profile would need a second look-up. |
| **The row names a plan: a profile with own fields, shared by all who have the same** | The rules, the sweep and the agent's cache are unchanged. A plan costs 40 bytes and two map entries in each partition that uses it. |

The row's id has 13 bits. Its highest value now points to a side table of 2 bytes a row, which exists only in a partition with over 8,191 plans. A plan that nobody has gives its id up.

## The catalogue

| Option | Verdict |
|---|---|
| Copy an item to a partition when a subscriber first needs it | With 40 million subscribers nearly every partition needs every item, and each first use would wait for the lease. |
| One partition holds it, and the others refer to it | A replica's answer would depend on another log, so replicas could disagree. |
| **A whole copy in each partition, shared in memory, and read by digest** | An item is one reference in a partition. A listing reads 256 digests and one copy, where it read 256 copies. |

The price is disk, since each partition's snapshot holds its copy: 1.0 GB a site for 20,001 items. Storing them took 336 s with three sites on 3 cores, at 8 KiB a call.
One at a time, at about 0.7 s each, they would take hours. In a profile of 161 samples, decoding was a fifth and nothing stood out, so we left it.

## Who hears of a changed agreement

Treating it as a change of each profile that names it would send an IDR to every subscriber at home. A sweep now carries 64 bits: one for home, and 63 that networks share by a hash.
A list of the networks would be exact, but 10,000 plans would each store it.

A plan holds only the agreement's name. A shard keeps the last 16,384 narrowed tariffs, by plan, network, features and the agreement's fingerprint. So a changed agreement recomputes nothing.
It still looks at every plan: with 830,000 on one shard and a change about every 1.5 s, the p99 of a ULR rose from 94 to 344 ms. An index from agreement to plans would cure that, and was not built.

## What was wrong at first

- Jackson swallowed a field that had the name of the map for the other fields, so `"attributes": {...}` got no 400.
- A ULR from an agent that is still at level 6 names no network, and was judged by the agreement's default. It is now refused as busy.
- An empty text removed any attribute, so `"roaming": ""` in a profile would have allowed all roaming. It now does so only for a subscriber.
- A CSV with only `imsi` and `roaming` was not taken to have a header.

## The cost to an attach at home

`experiments` has a rig that alternates two builds' shards on one thread. It gave 2,698 ns a request without this work and 2,696 with it (ratio 0.998, quartiles 0.95 and 1.07), and 553 and 552 bytes of garbage.

`hss bench` with one core a site and one site dead, alternately, on a host that was busy with other work:

| Times the peak | µs of CPU a request, without | With | Attaches on time, without | With |
|---|---|---|---|---|
| 0.8 | 25.8, 26.1, 23.4 | 25.7, 24.9, 22.7 | 67, 99, 89% | 89, 91, 100% |
| 1.1 | 18.0, 17.7, 17.5 | 18.1, 17.5, 17.5 | 39, 98, 98% | 97, 98, 100% |
| 1.4 | 13.3, 14.0, 14.8 | 14.3, 13.9, 13.7 | 99, 100, 99% | 96, 89, 93% |

The CPU is the same within the noise, but the last row was worse in all three pairs. Further runs at 1.4, in the other order, gave 5 and 98% with this work and 66% without, so that host could not settle it.
