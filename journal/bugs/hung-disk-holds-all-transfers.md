# A disk that hung in a rebuild stopped every other rebuild at its site

**Fixed.** Nothing was lost, and no answer was wrong.

**Found by** a reading of the code, and shown on real processes by a model, as an independent tester of the operator's tools.

**How it showed.** One node's flushes hung while it rebuilt. A second node of that site, with a sound and empty disk, then got no partition. No alarm named the disk, and the site was not suspended.

**Cause.** A shard had four transfers open to a site, whichever node they went to, and a follower that waits for its disk keeps its transfer open. It writes no log meanwhile, so nothing showed the hang.
By the code, the owner also kept that state, and every entry since, in memory.

**Fix.** The four are counted for each receiving shard. A checkpoint that a replica waits for, and that stands still for 5 s, counts as a stalled disk, so the site is suspended.
The owner ends its transfer to a follower that has been unable to write for `suspendAfterSeconds`.

**Cost.** A sender can have more states open at once, at most one for each follower of a partition that it owns. A transfer that was ended may be sent again.

**Tests.** `TransferTest.statesThatWaitForOneDiskLeaveRoomForAnotherNodeOfItsSite`, `aFollowerWhoseDiskHangsHoldsNoTransferOpenAndCatchesUpLater` and `SickSiteTest.soIsOneWhoseDiskHangsAsItSavesAState`.
