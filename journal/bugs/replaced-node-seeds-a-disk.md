# An empty disk recovered from a node that had been replaced

**Found by** a reading of the manual, and shown on real processes by an independent tester of disks. **Fixed**, in four steps. The last gives up a recovery that needed no operator.

**How it showed.** c was suspended, and a-node1 was replaced. A subscriber was stored, and b lost its disk. The replaced host ran again in place of its successor. b recovered from it, and the subscriber got 404.

**Cause.** Only a generation told the two hosts apart, and only b's disk had the new one. The old host kept its name and a valid certificate.

**Fix.** `replace-node` raises the node's `replacements` in the cluster file, which a lost data disk does not take with it. A hello carries the number that its process started with, and the one that it knows for the other end.
A host with too low a number gets no link, and loses those that it has. It also stops, with status 3, or it would go on authenticating from its old data like a site that is cut off.

**Second fix.** The tester's script records no replacement, and still showed the loss. We had argued that nothing left had heard of the successor. That was wrong: b lost its disk, but not its witness.
The witness now holds each replica's last committed position. A site that has the third suspended must hold every committed entry, so a recovery ignores its report if it falls short of that position, and logs why. That stops a waived node too.

**What failed.** The first version ignored such a report even when the replica's own log reached the position. `ReplicaTest` then found a run that never recovered. The report now counts if the own log or the third site's reaches it.

**Third fix.** "Nothing within reach has heard of the successor" was still too wide: the other nodes of b have seen it announce its generation. They now tell a sibling on each new link, before the list that it waits for anyway.
An empty replica ignores a report that has the third site suspended and comes from a lower generation. An old host that reboots soon takes a higher one, so the replica also remembers where that log ended.

**Designs that were dropped** before they were written.

- Comparing the certificate's host with the cluster file. A host that is merely renamed would be shut out while the files are copied.
- Refusing a lone source that has restarted since it last heard the empty site. It misses an old host that was only cut off, and it ends the promise that two sites survive a power cut beside a lost disk.
- Keeping the peers' generations in the witness. An old host that reboots takes a new generation, which can be above its successor's.

**Cost.** Eight bytes in a hello, one more setting, and 64 KiB of memory for each shard's witness. Two short messages for each partition on a new link between two nodes of a site. A host that is replaced by mistake stops as soon as another has the new file.
An empty disk beside an old image and a suspended site now waits, where it took the old data.

**Tests.** `LinksTest.aReplacedHostLosesItsLinkAndIsToldWhileItsSuccessorGetsOne`, `DeploymentTest.eachReplacementOfAHostIsCounted` and `LostNodesTest.aReplacedHostStopsAndItsSuccessorServes`.
For the second fix, `SecondFaultTest.aDiskThatIsLostWithoutARebootWaitsForTheSuccessor`, `itDoesNotRecoverFromAWaivedSiteEither` and `EmptyDiskTest.itIsNotFilledFromAHostThatWasReplaced`.
For the third, `EmptyDiskTest.norIsANewMachineWhoseSiblingHasSeenTheSuccessor`.

## The fourth fix: the operator's word

Three fixes left one case. b loses the memory of all its nodes as well as a disk, c is suspended, and the cluster file records no replacement.
b and the old host then hold just what they would if a had never been replaced, so no rule can refuse the one recovery and allow the other. We had kept the promise that it needs no operator.
If the successor returned after that, two histories with the same terms met. In 12 runs of three replicas, that broke an invariant in 2, overwrote the later history in 3, and silently differed from b in 7.

Safety now wins. A replica whose disk is empty or damaged, and which has one source, goes on only if one of these vouches for it:

| Voucher | Why it is enough |
|---|---|
| The witness has a position for the partition | The source must reach it. |
| A running node of the site has seen this replica's predecessor | Its memory reaches back to before the loss, and the source must have the generation that it saw. |
| The operator has just waived the third site, or waives this one | He has accepted a loss. |

A sibling that has merely seen the source is no voucher: after a power cut it has seen only the old host. The third site's return does not end the wait either, since a suspended site has missed the successor too.

| Form of the word | Verdict |
|---|---|
| Waive the suspended site | It cannot be given once that site is back, and it fences a site that has done nothing. |
| A new command and message | It could not be used before an upgrade is finalized. |
| **Waive the site that lost the disk** | Chosen. 0.7.0 ignores that order, so it needs no new format. The replica takes a waiver's step in its own generation, so the log raises SEQs and doubts the numbers, in case the operator is wrong. |

That step [was once tried as an automatic rule](early-rebuild-hides-a-waiver.md), and failed for the target of a move and for two empty sites. Neither takes it now.

**Cost.** At a site of one node, a new machine beside a suspended or waived site waits for a command, which uses 6% of an idle card's range. A wiped disk in a machine that stays up does not.

**Limits.** A sibling that had no link to the successor vouches wrongly. An operator who gives the word beside an old host loses the changes since, as the command says.

**Tests.** `SecondFaultTest.aNewMachineDoesNotRecoverFromAProcessThatWasReplacedUnannounced`, which was expected to fail, and `itTakesItsOneSourceAtTheOperatorsWordWhichCountsAsAWaiver`.
`EmptyDiskTest.norIsOneAtASiteThatRemembersNothing` and `aNewMachineNeedsNoOperatorIfASiblingRemembersItsPredecessor`. In random runs the operator gives the word whenever a replica waits for it.
