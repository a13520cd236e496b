# An ETag could recur after a waiver

**Fixed.** The fix below holds up to level 6. From level 7 on, [a hash of the record](etag-recurs-after-a-restore.md) takes its place, and its cost is gone.

**Found by** a model, while it [fixed the same for a restore](old-etag-matches-after-a-restore.md). Shown in the simulator.

**How it showed.** A waiver dropped a change, and the subscriber's next change got the same version. An `If-Match` with the lost change's ETag then matched a record that its sender never read.

**Cause.** A version counts the changes that the log has kept. A waiver raised SQNs past what was lost, but no stored version.

**Fix.** The entry that covers a waiver raises the surcharge, and with it the version at which new records begin. It now lifts every stored version to that too.

Lifting a version only at its next write would have kept old ETags valid. But a write can be ordered just before the covering entry, and its version would then have stood for good.

**Before the covering entry.** Such a write still took a lost version, which stood until that entry. A conditional write that read it and was ordered in between matched the lost change's ETag.

I had argued that two writes take too long for that. With no further fault they did, in all 12 tellings of a story: the second read already saw the lifted version. But only the recovering replica submits the entry.
If it restarts just as the other site begins to own, the old ETag matched in 11 of 12. A restart 72 ms later or more never did it. In that story the first write had read its version before the faults.
It was not run on real processes.

I first had the serving replica submit a covering entry of its own before any write. That passed the story. But two old disks lose changes too, and only the recovering replicas know of it:
with both restarted 50 or 100 ms after the third site began to own, the old ETag still matched. So that entry was dropped for the rule that walks already follow.
A replica takes a put or a deletion only while it reaches another site that has finished its recovery, and reaches no waived node before the cover. Then either nothing was lost, or the covering entry is committed.
A read of the surcharge waits for the same, since [a resumed import](resume-skips-lost-rows.md) tells a waiver by it.

As with restores, 200,000 writes to one subscriber between two waivers reach the next versions.

**Cost.** After a waiver every earlier ETag of its partitions gets 412. The entry writes each row once. While the only other site that a replica hears is recovering, those three calls are refused as busy. The API tries four times, 250 ms apart.

**Test.** `LostVersionTest.aVersionThatAWaiverLostIsNotGivenToAnotherChange`. It failed without the fix. Three other tests there failed without the rule. None has a waived node that runs again just then.
`aSiteWhoseOnlyPeerIsRecoveringTakesWrites` shows the cost, and is expected to fail: a put is refused while a ULR beside it succeeds.

**A new fault of this fix**, also fixed, was read in the code by an independent tester, whose probe on real processes settled nothing. With the link between two sites down and the third rebuilding, the simulator refused a write of a subscriber.
Each asked only the sites that it reaches directly whether one has recovered.

A recovered replica that reaches no other such now says `Recovered` through the third site, every 50 ms. The word counts for 0.4 s, while there is an owner, and only in the term and the generation in which it was said.
Entries are lost only by an election, and a disk that is put back takes a new generation. So neither a late word nor an old disk can vouch for a log that has lost something.

Remembering that a site once ran was dropped unwritten. That site can lose its disk and tell only the third, whose vote then elects a log that lacks a change.

A walk still asks only the sites in direct reach.

`LostVersionTest.twoSitesThatTalkThroughARebuildingOneTakeWrites` was expected to fail, and passes. `norAfterTwoOldDisks` now also runs with that link cut.
