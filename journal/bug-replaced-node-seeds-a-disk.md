# An empty disk recovered from a node that had been replaced

**Found by** a reading of the manual, and shown on real processes by an independent tester of disks. **Fixed** for a host that is replaced with `hss cluster replace-node`. **No fix is possible** for a swap that the cluster file does not record.

**How it showed.** c was suspended, and a-node1 was replaced. A subscriber was stored, and b lost its disk. The replaced host ran again in place of its successor. b recovered from it, and the subscriber got 404.

**Cause.** Only a generation told the two hosts apart, and only b's disk had the new one. The old host kept its name and a valid certificate.

**Fix.** `replace-node` raises the node's `replacements` in the cluster file, which a lost data disk does not take with it. A hello carries the number that its process started with, and the one that it knows for the other end.
A host with too low a number gets no link, and loses those that it has. It also stops, with status 3, or it would go on authenticating from its old data like a site that is cut off.

**Designs that were dropped** before they were written.

- Comparing the certificate's host with the cluster file. A host that is merely renamed would be shut out while the files are copied.
- Refusing a lone source that has restarted since it last heard the empty site. It misses an old host that was only cut off, and it ends the promise that two sites survive a power cut beside a lost disk.

**Cost.** Eight bytes in a hello, and one more setting. A host that is replaced by mistake stops as soon as another has the new file.

**What is left.** The tester's script swaps the disk and the witness under one unchanged configuration, and still shows the loss. With c dead, b's disk empty and the successor out of reach, nothing that remains has heard of the successor.
b and the old host then hold exactly what they would if a had only restarted while b lost its disk. That recovery is promised, so no rule can refuse the one and allow the other.
The same holds for a waived node that runs again when the only other disk that knew of the waiver is lost.

**Tests.** `LinksTest.aReplacedHostLosesItsLinkAndIsToldWhileItsSuccessorGetsOne`, `DeploymentTest.eachReplacementOfAHostIsCounted` and `LostNodesTest.aReplacedHostStopsAndItsSuccessorServes`.
`SecondFaultTest.anEmptyDiskDoesNotRecoverFromAProcessThatWasReplacedUnannounced` is expected to fail.
