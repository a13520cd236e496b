# A rebuild beside a dead site and a silent node

**Undone.** It [lost acknowledged changes](bugs/rebuild-by-majority-begins-a-second-history.md). No release had it.

## Problem

With site c suspended, a rebuild at a needed every shard of b to answer, since a silent one [could be rebuilding from the lost node](self-healing.md#both-live-sites-may-rebuild-at-once). One dead host at each site thus stopped both rebuilds, however large the sites were.

## Options

| Option | Verdict |
|---|---|
| A majority of each site by itself | Two such sets need not meet. |
| One site has priority | The other may have rebuilt first, and nobody need remember it. |
| A majority of both sites' nodes, with votes on disk | A new record, and an old disk forgets it. |
| **The same majority, with votes in memory** | Tried. A node that may have forgotten abstains. |

A node learns who has a site's one copy only while it hears that whole site. It unlearns that when any other shard there announces a replica. A new replica is announced before its question, on the same link.
So of two rivals, a node that both have asked agrees to one at most. A rival that every node of the other site has answered gets no vote from that site, and a majority must include one.

We first meant a voter to remember only what the silent nodes had. But a rival can hand its replica over to a silent node, and then truly say that it has none.

## Why it failed

We argued only that two votes meet. The older rule gives more: *every* shard of the source's site has seen the stand-in, so none of them later vouches for the replica that was given up.
A vote leaves out just the node that may later need to know.

Two majorities also meet only if they count the same nodes. Each voter counted by its own cluster file, and took a site for wholly heard while the stand-in was missing from that file.

The vote did not even cover the likeliest case. If the second node was lost after the first had been rebuilt, no voter had heard that whole site since, and nothing was rebuilt.

All that it gained was the end of a refusal, which an operator can end too. So we undid it and did not patch it. Another attempt needs an agreed list of voters, and must pass `SilentPairTest`.
[Siblings that remember grants](siblings-remember-grants.md) would tell a site with priority that the other has not rebuilt first. But the silent node would miss this grant, and later vouch for the lost node, so we did not build that.
The refusal is an expected failure in `OpenHealingBugsTest`.
