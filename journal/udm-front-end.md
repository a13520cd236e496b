# The UDM's front end

A 5G core speaks JSON over HTTP/2. The goal was 50,000 requests a second a core, with no cost to Diameter while it is off.

## Where it runs

| Option | Verdict |
|---|---|
| **On the agent's threads, with the agent's links** | Chosen. No new endpoints, trunks or failover, and a call to the thread's own shard is served in the same turn. |
| Threads and links of its own | Not built. It would isolate floods, but every process must know every other's threads, so turning 5G on would change all trunks. |
| The admin API's Jetty | Not built. An earlier measurement gave 21,000 to 44,000 a second for a front end alone, against 118,000 for Netty's `Http2ConnectionHandler`. |

The price of sharing is that a long turn looks like the shard's death. Netty's default reads up to 1 MiB of a connection in one poll, which is some 50 ms of requests.
So `ReadTurns` gives HTTP 2 ms of each turn, handshakes included, and queues the connections that have more.

While it is off, no class of `core/udm` or `server/sbi` runs. What remains is a null check in each turn of the agent, and two comparisons of the host key in each AIR.

## The vector

A 5G request is an AIR whose host key is one constant. That key is both the mark and the slot, so no message changed, and the flat path, detours, walks and leases all apply.
A field of its own would have sent every such request off the flat path. The AUSF's id as the key would evict MMEs' slots at each of its restarts.

XRES* hashes 127 bytes, which `ShortHash` cannot, so both derivations use the JDK's `Mac` with one key set-up.

## SUCI

An agent always asks a node, which reveals the SUCI on a pool of threads. An agent inside a node could do that itself, and save a hop in memory. That is small beside the key agreement, and would have been a second mechanism.
The call goes to an arbitrary partition, which gives it the usual spreading and failover for nothing.

## Choices that real software forced

- Only a request for a vector is told 503. `Exchange.giveUp` is the one place that decides.
- An answer repeats only the fields that we have read. An echo of the request would claim its `supportedFeatures`.
- The first draft of a change notice replaced `am-data` and `smf-select-data`. Open5GS's source refuses the whole notice if it names the second.
- An agent that is cut off deregisters. At first it showed itself as `UNDISCOVERABLE`, but Open5GS kept to it, and registered no phone for the 110 s of a split.
- A subscription without a callback gets 201, since free5GC is said to send such, and an error fails the phone.
- A callback that is not allowed gets 403, although that throws phones off. Silence would spare them, but would hide the mistake behind timeouts.

## A request's age

`3gpp-Sbi-Sender-Timestamp` minus our clock would make every request of an AMF with a slow clock look like a straggler, and none of one with a fast clock.
`Senders` subtracts the least such difference that the sender has lately shown, unless [late copies could explain it](bugs/late-amf-registration-looks-new.md). A request that is marked as a retransmission counts as of any age, since a proxy may have stamped it afresh.

## Measured

One node with one shard, held to one core, with 500,000 subscribers. The other two sites and h2load each had a core of their own. h2load kept 32 streams open on each of 20 connections, and went through 100,000 IMSIs.
The CPU time is the whole node's, so it includes the shard's Milenage. Seven runs of 5 s followed each other from a cold start:

| Run | 1 | 2 | 3 | 4 | 5 | 6 | 7 |
|---|---|---|---|---|---|---|---|
| Vectors a second | 49,900 | 86,400 | 113,600 | 124,400 | 115,700 | 106,300 | 98,300 |
| µs each | 20.1 | 11.6 | 8.8 | 8.1 | 8.7 | 9.4 | 10.2 |

None failed. The load was closed-loop, and the answers were not checked.

A second series had a warm-up that plays 5G phones, `ScratchCore`:

| Load | Requests a second | µs each |
|---|---|---|
| The same, in four runs from the start | 47,500; 119,200; 123,900; 132,300 | 21.1; 8.4; 8.1; 7.6 |
| 200 connections of one stream, once | 66,800 | 15.0 |
| One SUCI of profile A, in three runs | 11,100; 14,400; 14,500 | 90; 70; 69 |
| One of profile B, in two | 8,100; 8,400 | 124; 119 |
| Reads of two data sets, 8,000 at once, in four | 40,800; 58,900; 59,700; 59,300 | 23.1; 15.0; 14.8; 15.1 |
| 160,000 streams at once | 73,800, beside 116,408 streams refused in 5 s | 10.2 |

The warm-up did nothing for the first 5 s, against our guess. Three nodes shared four cores for it, and had no ahead-of-time cache, so it got through only 258 attaches.
It did take the first request from 82 ms to 15 and 16, though those were timed on crowded cores. We keep it for that, since the shard waits too.

The last row met the limit on memory, and no request got 503. Probably h2load sends all its headers before any body, so that few requests were whole.
Two seconds after the SUCIs ended, as the reads began, the node went on probation as slow. Its SUCI thread had shared the shard's only core. We did not find which of the two loads caused it.

Writes of registrations and TLS were not timed.

## Against real software

Open5GS 2.8.0 (5a4a14e4d) ran with UERANSIM against a lab of three sites, on plain HTTP/2 and with NGAP carried over TCP. A registration took 0.26 to 0.41 s, and once 1.9.
With each site killed in turn, a new phone registered in 0.3 s twice, and in 20 s when the dead site was the one that Open5GS used.
