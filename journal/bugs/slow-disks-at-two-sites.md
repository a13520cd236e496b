# Slow disks at two sites stop ULRs and SRRs

**Open.** No fix was tried.

**Found by** a reading of the manual, which lists it.

**Cause.** A change is acknowledged only on two disks, so it waits for one of the slow ones, and often for the flush before its own. A call lasts 1.5 s, on which the order of cancels rests.
No fix is possible for a ULR once a flush outlasts its MME's patience. An SRR needs no flush of its own, but it waits until the entries before it are committed.

**Test.** `UnservedTest.registrationGoesOnWithSlowDisksAtTwoSites` is expected to fail.

**State.** No fix was tried. For the ULR, a call could last longer. The SRR could wait only for the entries of its own subscriber.
It cannot simply skip the uncommitted ones, since a follower answers a ULR before the owner knows that it is committed.
