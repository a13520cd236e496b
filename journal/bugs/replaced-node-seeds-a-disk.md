# An empty disk recovered from a node that had been replaced

**Found by** a reading of the manual, and shown on real processes by an independent tester of disks. **Fixed** for a host that is replaced with `hss cluster replace-node`, for any disk that is lost while its machine stays up, and while another node of its site remembers the successor. **Open** for the rest.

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
For the third, `EmptyDiskTest.norIsANewMachineWhoseSiblingHasSeenTheSuccessor`. `SecondFaultTest.aNewMachineDoesNotRecoverFromAProcessThatWasReplacedUnannounced` is expected to fail.

**What is left.** b loses the memory of all its nodes as well as a disk, c is suspended, the successor is out of reach, and the cluster file records no replacement. Then no node within reach remembers the successor in that partition. An agent that is a process of its own may, and is not asked.
b and the old host hold just what they would if a had been cut off for that time, and never replaced. That recovery is promised with no operator, so no rule can refuse the one and allow the other.
If the successor returns after that, two histories with the same terms meet. In 12 runs of three replicas, it broke an invariant in 2, overwrote the later history in 3, and silently differed from b in 7. The runbook says to keep it stopped.

Three fixes were tried, and all are kept. For this case no fix is possible while that promise stands, and none is left to try.
