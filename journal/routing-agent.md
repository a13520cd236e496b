# One routing agent for three sites

0.7.0 relayed only S6a and S6c, and only between the peers of one process. An operator had to keep its old agent in front of ours.

## How agents reach each other

| Option | Verdict |
|---|---|
| Diameter connections between agents | They share one name, so loop detection and the allow list would need exceptions. They would also lose the trunks' handling of lossy links. |
| Trunks between agents | A separate agent listens on no link port. It would take a new port, a firewall rule, and a second way round a cut link. |
| The shard picks the connection, as for notices | Weights and failover need the first agent to know who is up. The shard would hold every pending request too. |
| **Parcels through a shard, which does not read them** | Chosen. Every agent already has a link to every shard. The third site's shards bypass a cut, and the simulator runs it unchanged. |

Only the last was built. Both ends rank the shards alike, so another HSS's CLR and ULA take one way and keep their order.
A thread tells the others its hosts when they change, and again every 2 s. The repeat made version numbers needless.

A way is avoided after 200 ms of silence, but its pending requests wait 0.5 s more. Otherwise one pause of the collector would send credit-control requests twice.

One agent chooses the host and fails over, and the other makes a single attempt. At first a lost request began again at the same host. Its connections at other agents would have used up both resends, so the other targets now come first.
A simulated split showed that a request for an absent host took two round trips to be refused, since far targets were asked whether they were relays. Listings now say so.

## Choosing a target

| Option | Verdict |
|---|---|
| Fewest requests under way | A target at another site always has more, so 70 to 30 would not hold. |
| **Weights, cut by the square of the wait beyond a round trip and 40 ms** | Chosen. A spare gets work only from a target that takes over 0.5 s. |

A relay leaves a request as it is (RFC 6733 2.8.1), so offering DOIC for a sender is the switch `offerDoic`. A request that names a dead server gets 3002 (5.5.4), since another server would not know its session.

## Speed

`experiments/relay/run`: one core for the relay, 50 gateways, two servers, and credit-control requests. Three runs of each, alternately, on a host whose other cores were busy. Under 0.4% of the relay's core was stolen.

| Relay | Offered a second | Carried | Failed | p99 |
|---|---|---|---|---|
| Ours | 200,000 | all | 0, 0, 0 | 16, 7, 5 ms |
| Ours | 300,000 | all | 0, 0, 0 | 7, 17, 5 ms |
| Ours | 600,000 | 332,000; 399,000; 389,000 | the rest | 756, 623, 664 ms |
| Erlang/OTP | 7,000 | all | 0, 0, 0 | 43, 33, 25 ms |
| Erlang/OTP | 15,000 | 248; 208; 4,843 | the rest | |

OTP's relay is a plain one with one scheduler and no overload control. In a single run it failed requests at 10,000.
A cold process fails sooner: 150,000 a second, 6 s after the first relayed request, lost 8,418. The warm-up at a start does not train the relay.

`hss lab relay` with one core for each site carried about 85,000 requests a second, with waits of 0.3 s. We take that for the limit of the HSS behind the relay, but did not show it. That command had also lost every CLR, because its relay asked nodes that it does not have.

## Floods beside our own traffic

600,000 relayed requests a second into one core, which also served 19,000 of our own, failed none of those. The attach p99 was 218 ms.

Between two sites it took three steps. These are single runs but for the last row, with the whole lab and the load on three cores, and 950 requests a second of our own.

| Step | Failed of 100,000 a second | Carried of 400,000 | AIRs refused in that flood |
|---|---|---|---|
| Refuse a request when its link has 256 KiB queued | half | 3,049 | 555 |
| Let it wait beside the link, up to 12 MiB | 0 | 2,620 | 161 |
| Read a trunk up to 16 times a turn while it carries mostly parcels | 0 | 16,950 | 12 |
| Keep half of a ring within a process free of parcels | 0, 0 | 18,334; 11,978 | 0, 0 |

The first rule looked safe, but any burst broke it. We had also missed that a trunk with calls is read once a turn, and that refusals make turns 35 ms long: calls waited behind megabytes of parcels.

What is left is the fall under a flood. A link takes 256 KiB of parcels in a turn, which at such turns is about 15,000 requests a second. Leaving a flooding peer unread would keep turns short, and was not tried.

## External peers

[The border](border.md) had rejected a flag, since files would stay open until somebody set it. Its rules stay. But a hub carries every network and must be able to name any, so `plmns` could not say "all but ours".
`external` says that. Its checks run before the request teaches the agent any way to its sender, and only on connections that can carry an external host.
