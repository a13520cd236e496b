# The guard of the continuous backup forgot cards and followers

**Found by** two independent testers and a reviewer, all models.

**How it showed.** Restores repeated up to 500 of 500 SQNs, with no alarm: after a rolling restart beside a dead follower, after three raises of 11 million, and from the folder of a dead follower beside a live one. With the alarm, they repeated too.

**Cause.** Shards knew of one nameless follower, in memory, and dropped each raise after a second.

**Fix.** [The log has the followers, and the raises that they lack.](../what-a-backup-covers.md) The drills no longer avoid far cards without a follower, or as two sites die.

**Cost.** A far card is refused until its followers are back. The tester's case of the restart needs a vector for such a card, so it can no longer run to its end. `aCardBeyondAStoppedFollowerGetsNoVectorEvenAfterRestarts` plays it instead.

**Test.** `FarRaiseTest`, and the planted bug `far-card-does-not-wait`.
