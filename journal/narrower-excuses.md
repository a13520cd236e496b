# Excuses that rest on the run's own faults

Three checks excused more than the promises do. Each is now narrower, and has a planted bug that shows the difference.

## Held vectors

An AIR that fails over may take an IND at a site whose answer nobody sees. `VectorCheck` counted every failed or slow AIR as one more MME, at every site, and never forgot the count. Four slow AIRs of the holder itself excused any reuse.

| Rule now | Why it is sound |
|---|---|
| An MME counts once, and not if it is the holder, the taker, or seen already | The promise counts MMEs. |
| Not at the site that answered | That fetch was seen. |
| Only if its own AIR ended after 30 s before the held vector was asked for | Each MME has its own time. |
| No more of them than the gap in that site's SEQs | Each unseen fetch spends a SEQ. A gap had been [rejected as evidence](bugs/load-misses-a-quick-failover.md), since a new epoch hides it. As an upper bound it only gets looser then. |

Four MMEs fit the two spare words of a subscriber's row, so the load takes no more memory. With a fifth, the oldest place stands for any number.
`fourth-mme-takes-a-held-ind` failed 15 of seeds 1 to 100 before, and 40 after.

One fetch leaves no gap: a stand-in stores a slot before it issues, and may send the AIR on between the two. We have not seen that raise a false alarm.

## Lost locations

`LostLocations` let a bar detach a phone whenever the product's epoch had jumped. Now the run must also have ordered a waiver, or have had empty replicas at two sites at once, since that phone's last ULR.
A rebuild counts as an empty replica from when a node begins it, which is still the product's own act. Counting every silent node instead would be far looser.

The epoch stays as a second condition. Alone, the faults would excuse more than before, since few of them lose anything.
`every-recovery-is-a-loss` passes `LocatedPhonesTest` with the old excuse, and fails it with the new. No seed from 1 to 150 showed it as a detached phone, so it has a story.

## Splits

`SplitWatch` demanded vectors only of a replica that said that it was cut off. One that said that it had left got no AIRs, and so was never checked.
Now a replica is also bound once it has given vectors a second or more behind the run's own cuts. Until a cut changes or its node is stopped, it may neither send an AIR away nor announce that it is gone. `lone-node-says-it-has-left` shows that.

Two excuses came from announcements. A sibling's later keys now count only if a write reached a shard since 5 s before the replica last served an SRR. A lag counts only from the replica's last vectors.
Both still need the announcement too, since nothing else shows a replica's keys.

**Not narrowed.** A node that announces that it withdraws is given its 3 s of waiting again, whether or not the run has made it sick.
