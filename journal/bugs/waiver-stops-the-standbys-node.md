# A waiver stopped the healthy node that had the standby

**Found by** an independent tester of healing, a model, on real processes. **Fixed.**

**How it showed.** A node of c was lost and waived. Its sibling promoted the standbys, and exited with 3, then and at every later start.

**Cause.** Any replica with a log that met a waiver stopped its process. A promoted standby has a log from before the waiver.

**Fix.** A dormant copy that wakes is marked until it has been granted its place. If it learns of a waiver before that, it sets its files aside, and the partition is copied afresh. That holds for a hand-over's heir too.
The mark is on disk from level 8 on. Before that, a restart within that round trip still ends in exit 3.

**Cost.** The files stay until the operator deletes them, since they may have the waived changes.

**Test.** `GivenUpNodeTest.aWaiverDoesNotStopTheNodeWithTheStandby`.
