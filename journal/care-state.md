# What customer care is told

## Problem

An operator could not see a phone's device, network or radio, when it had registered, or why it had been refused. All of that passes in the ULR, which is the dearest request.

## Options

| Where it is kept | Verdict |
|---|---|
| Only at the site that took the ULR | It costs the log nothing. But a read must then ask three sites, and the answer dies with its site, just when care is called most. |
| In the subscriber's row | It would change a frozen layout, and put bytes into the cache lines of every AIR and SRR. |
| With the shared record of the MME | That suits the network, but not the device or the time. |
| **Two longs in the entry, and a table beside the rows** | Chosen. The table's row is fetched ahead with the subscriber's. It is made when the subscriber is, so that no storm touches it first. |

A refused ULR has an entry already, and its refusal is noted as that is applied. A refused AIR has none. Its agent sends one afterwards, and the shard drops that if
the same refusal is under a minute old.

## Cost

Three alternating pairs on one core a site, with 500,000 subscribers and a site dead. The new side's ULRs also had Terminal-Information, which the load had never sent.
The machine's other cores were overloaded, and only the first pair climbed all the rates.

| Times the peak | 1.5 | 2.0 | 2.4 | 2.8 |
|---|---|---|---|---|
| µs a request, before | 12.8, 14.0, 13.5 | 9.9 | 8.3 | 7.2 |
| After | 13.2, 13.5, 13.7 | 10.2, 10.0 | 8.5, 8.6 | 7.4, 7.4 |

That suggests 2 to 3%, and proves little: a thread fills its core at any of these rates. In the second pair under 4% were on time on either side, and the new one failed 1,423 requests.
