# A trusted node that reboots alone takes its stand-in's INDs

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

**Two further cases,** fixed from level 9 on.

- If that node was lost before the split healed, its standby changed to the same half without knowing its slots. A lane that changes halves while the log is out of reach now opens only once every sibling has noted that (`Grants`). A stand-in commits that note before its own recovery, so it takes the other half, whose slots it has.
  Feeding the standby in the split lost on paper: it needs a whole new copy after each reboot.
- A stand-in that returned on an empty disk had no more of the log, so the node that it had replaced issued on its half. A shard that starts on an empty or damaged disk now vouches for nobody until it has seen its site serve every partition (`Amnesia`).

The note is in the siblings' memory alone. If they all restart too after the node is lost, the stated limit applies again: a lost disk can spoil a held vector if the log had not heard of the restart before it.

**Tests.** `TrustedDisksTest.butNotOneThatASiblingHasStoodInFor`, and one in `StandInIndsTest` for each further case. The planted bugs are `stand-in-ignores-a-change-of-halves` and `emptied-sibling-vouches`.
