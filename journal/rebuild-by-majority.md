# A rebuild beside a dead site and a silent node

## Problem

With site c suspended, a rebuild at a needed every shard of b to answer, since a silent one [could be rebuilding from the lost node](self-healing.md#both-live-sites-may-rebuild-at-once). One dead host at each site thus stopped both rebuilds, however large the sites were.

## Options

| Option | Verdict |
|---|---|
| A majority of each site by itself | Two such sets need not meet. |
| One site has priority | The other may have rebuilt first, and nobody need remember it. |
| A majority of both sites' nodes, with votes on disk | A new record, and an old disk forgets it. |
| **The same majority, with votes in memory** | Chosen. A node that may have forgotten abstains. |

A node learns who has a site's one copy only while it hears that whole site. It unlearns that when any other shard there announces a replica. A new replica is announced before its question, on the same link.
So of two rivals, a node that both have asked agrees to one at most. A rival that every node of the other site has answered gets no vote from that site, and a majority must include one.

We first meant a voter to remember only what the silent nodes had. But a rival can hand its replica over to a silent node, and then truly say that it has none.

## Cost

One more message, from level 8 on. Sites of two nodes each have no majority. A node that has restarted since the silence began has no vote.

## Tests

`MajorityRebuildTest`, whose first case was expected to fail. With the planted bug `restarted-voter-agrees`, an SRR names a replaced MME. Voters that merely restarted did not show that bug, since their witnesses still knew the later generation. They must reboot.
