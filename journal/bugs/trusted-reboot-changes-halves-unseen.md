# A trusted node that reboots alone takes its stand-in's INDs (open)

No SQN repeats. It needs `trustDisks`, and a site of two or more nodes.

**How it showed.** In the simulator, a node was cut off from all others and rebooted, and a sibling stood in for it. A card that had used the stand-in's vectors then refused the lone node's.

**Cause.** A power cut loses the last slots, so the [trusted lane](../trusted-disks.md) changes halves to answer in the split. Nobody hears of that, and the stand-in takes the same half with higher SEQs.

**Remedies,** of which none has been tried.

| Remedy | Price |
|---|---|
| A trusted lane with siblings answers only after its recovery, as an untrusted one does | Such a site gives no vectors after a reboot in a split. |
| It keeps its half | A held vector of the last 20 ms before the power cut can be spoiled. |

**Test.** `StandInIndsTest.andOneThatRebootsAloneOnATrustedDisk` is expected to fail.
