# A suspended site that returns uses replaced keys, though nodes in its reach know better

**Fixed** from level 9 on.

**Found by** a tester, a model, on real processes with the default settings.

**How it showed.** Site c is down and suspended, and new keys and deletions are acknowledged. The node that holds a partition then dies at a, and also at b, and c starts.
For as long as those two stay down, c gives vectors of the old keys for that partition: for 15 of 24 changed SIMs. The agents of a send their AIRs there too.

A second case needs only one node a site: b is dead, c has returned and hears that a has later keys, and a pauses for a second. Site c then takes itself for cut off, and gives old keys for 1.5 s.

**Cause.** A replica without a lease looks for later keys only among the replicas that other sites host. The standbys at a and b have the changes, and every shard there has the index of the last one, but only their own sites are told.

| Remedy | Verdict, on paper |
|---|---|
| Shards tell other sites only the index of their site's last change | Site c would refuse a whole partition for a few SIMs. Kept as the last resort. |
| A standby answers the question about one subscriber | It does nothing at a site without standbys, which is the default, nor for the pause. |
| A replica that has heard of later keys waits 3 s when their holder falls silent | It stops everybody's AIRs for that time, which `anAirOutlastsTheLossOfTheSurvivorThatWasAsked` forbids, and a longer pause has the bug again. |
| **The partition lists whose keys have ended, and the list is passed on** | Chosen. It names the SIMs, so it needs no timer and costs the others nothing. |

**Fix.** The state keeps the last 1,024 to 2,048 ends of keys, each with its entry, and so do its snapshots (`KeyHistory`). A replica tells them to every shard of its site. Each shard tells a replica elsewhere, which does not serve, the part that it lacks (`KeyHistories`).
Without a lease, that replica refuses the listed SIMs, also once the teller is gone. A list can fall short, after a mass deletion or the restart of a shard that has no copy. A replica in reach is then asked for each AIR, as before. If there is none, all are refused while the teller is in reach.

**Cost.** About 40 KiB at most for each partition in each shard, and 11 bytes to each sibling for a change of keys. A SIM whose keys were replaced and then put back is refused until its site has caught up.

**What is left** is [the limit of a split](old-keys-on-slow-links.md): a site that reaches nobody uses the keys whose end it has not been told. It keeps the list in memory alone.

**Tests.** `ReturningSitesKeysTest`, with the planted bugs `siblings-keep-no-ended-keys`, `ended-keys-are-forgotten` and `unknown-ended-keys-stand`.
