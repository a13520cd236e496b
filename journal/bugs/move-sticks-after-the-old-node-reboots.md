# A move never ended if its old node rebooted just before the release

**Found by** the simulator, once another change had dealt new runs. It came in with the fix for a site's loss during a move, and was never released.

**How it showed.** The old replica stayed out of service, and the new node never got the partition.

**Cause.** The old replica was recovering. Each request of its successor began the check that both other sites hold its log, and the next tick called that check off, since a recovering replica does not count as wanted.

**Fix.** The check goes on for as long as the successor asks. A recovering replica still begins no move.

**Test.** `MoveTrapsTest.aMoveEndsThoughItsOldNodeRebootsBeforeTheRelease`, which failed without the fix.
