# A suspended site that returns uses replaced keys, though nodes in its reach know better (open)

**Found by** a tester, a model, on real processes with the default settings.

**How it showed.** Site c is down and suspended, and new keys and deletions are acknowledged. The node that holds a partition then dies at a, and also at b, and c starts.
For as long as those two stay down, c gives vectors of the old keys for that partition: for 15 of 24 changed SIMs. The agents of a send their AIRs there too.

A second case needs only one node a site: b is dead, c has returned and hears that a has later keys, and a pauses for a second. Site c then takes itself for cut off, and gives old keys for 1.5 s.

**Cause.** A replica without a lease looks for later keys only among the replicas that other sites host. The standbys at a and b have the changes, and every shard there has the index of the last one, but only their own sites are told.

**Remedies,** of which none has been tried.

| Remedy | Price |
|---|---|
| Shards tell other sites' replicas of their site's last change of keys | Site c then refuses the AIRs of the whole partition, for a few replaced SIMs. |
| A standby announces its last change, and answers the question about one subscriber, as a recovering replica does | Each such AIR takes a round trip. It does nothing at a site without standbys. |

**Test.** `FormerHoldersKeysTest.aSuspendedSiteThatReturnsLearnsOfThemFromTheSiblingsOfDeadHolders` is expected to fail.
