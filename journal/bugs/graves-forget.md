# Graves forgot held INDs, serving nodes and the end of a registration

**Found by** two testers, which were models, on real processes. The simulator had shown the first case, and the checker excused it.

**How it showed.** Each took a deletion, four minutes, and then a subscriber in a freed row.

| Then | Harm |
|---|---|
| The same subscriber is added again | One other MME spoiled a vector that was still held. |
| Another is added, and the site loses a disk and reboots | The same, for a vector of the new subscriber. The lane still had the former one's MMEs, and so reported nothing. |
| The deletion is undone by `hss restore --until --only` | An AMF, IP-SM-GW, S-CSCF and AAA server came back that had been replaced. |
| It is added again while a reader of the feed is behind | The reader kept its former MME. |
| It is deleted and added again and again | Each life began 17 windows up, and not one. About 960 put an unused card out of range. |

**Cause.** A grave kept three fields of a row. Every other table, and every lane, had to be right about a row that had changed hands, and nothing made them so.

**Fix.** Nothing is buried any more, and the checker has lost its excuse. Entries of 0.9.0 still bury, so that its logs replay and it can run beside this release.
From level 10 on, its freed rows stay vacant, and an IMSI returns from its grave with [the safest assumption](../../docs/development/internals.md#deleted-subscribers) for all that it forgot. The feed needs no level.

**Cost.** An IMSI that is deleted and never returns keeps its row: [168 bytes, as measured before the first burial](../graves.md#measured), in place of 31. A million take 137 MB more on each node that has their partitions. One that returns takes nothing more.

**Left.** No order of INDs is safe for every grave. The chosen one keeps the vector of a subscriber's first MME through four others, and that of its fifth through none. Until finalizing, rows that 0.9.0 has freed are still given again.

**Tests.** `BuriedSubscribersTest.aHeldVectorOutlastsALongDeletion` was expected to fail. `BuriedNodesTest`, and in `GravesTest` `andThatItsRegistrationHasEndedIfItIsAddedAgain`, `fromLevel10OnNoRowIsFreedOrGivenAgain` and `onlyTheFirstLifeAfterAGravePassesTheCeiling`.
