# A trusted node that reboots alone takes its stand-in's INDs (two cases are open)

No SQN repeats. It needs `trustDisks`, and a site of two or more nodes.

**How it showed.** In the simulator, a node was cut off from all others and rebooted, and a sibling stood in for it. A card that had used the stand-in's vectors then refused the lone node's.
A tester, a model, showed the same on real processes with a host that had been given up long before. That host also used keys which its stand-in had replaced.

**Cause.** A power cut loses the last slots, so the [trusted lane](../trusted-disks.md) changes halves to answer in the split. Nobody hears of that, and the stand-in takes the same half with higher SEQs.
We had checked that a whole disk may be outlived only where it recovers, and not where it authenticates alone.

| Remedy | Price |
|---|---|
| A trusted lane with siblings answers only after its recovery, as an untrusted one does | Such a site gives no vectors after a reboot in a split. |
| It keeps its half | A held vector of the last 20 ms before the power cut can be spoiled, and the outlived keys remain. |
| **It answers only while every sibling does, and none has more of the log** | Chosen. A node that is cut off from its own site too gives no vectors, as without the setting. |

**Still open.** If that node is lost before the split heals, its standby changes to the same half without knowing its slots, and can spoil a vector that is held from the split.
The lane could tell its standby of the change, but a standby is fed only while its replica has an owner.
And a stand-in that returns on an empty disk has no more of the log, so the node that it had replaced issues on its half.

**Tests.** `TrustedDisksTest.butNotOneThatASiblingHasStoodInFor`. `StandInIndsTest` has an expected failure for each open case.
