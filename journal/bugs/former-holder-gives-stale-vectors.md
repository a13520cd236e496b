# A node whose partition was rebuilt elsewhere gave stale vectors

**Fixed**, by the last of the four attempts below, but for a third holder in a split.

**Found by.** Two independent testers, by reading. It was shown in the simulator. A third showed it on real processes, with a node that was frozen and not stopped: cards refused 12 of 16 vectors.

**How it showed.** A node died, its site was suspended, and another node rebuilt its partition and served a card. The first node then started while it could reach
no other. The card refused all 15 of its vectors. None repeated an SQN, since the successor had started above the ceiling.

**Cause.** A restart takes the other half of the site's INDs, and so had the successor.

**First fix.** In part. A replica whose cluster file places it on a node that it does not hear gives no vector after a start until it has been current.
Nor does it after a pause of half of `suspendAfterSeconds` or more, which the first fix had missed.

**Cost.** A node that restarts or resumes in a split, with a move due and the new node unheard, refuses those partitions' AIRs. Earlier builds answered them. It cannot tell whether that node has rebuilt and served them, and if it has, the card refuses each vector.

**What failed.** The successor waited instead: it issued nothing until the silent node had been heard, or was out of the file. That made the first node's vectors fresh with either file, and needed no refusal there.
An independent tester then had two sites with such a rebuild, and killed the third: 42 of 80 AIRs got 4181 at two sites that could talk. A removal that was called off did the same at a lone site. That is worse than one
resynchronisation, so it was undone. A successor that issues when no other site can would bring the stale vectors back.

**Why the earlier promise cannot come back.** Release 0.6.0 and the builds just after it answered those AIRs, and rightly: they [never rebuilt beside a silent node](no-rebuild-beside-a-dead-node.md), so there was no successor.
Now there can be one. A node that restarts alone sees the same whether its target never started, or rebuilt the partition and served the card, and in the second case the card refuses its vectors.
So one of the two nodes must hold back. The successor did, in the attempt above, and that failed more AIRs in commoner faults.

Also tried on paper: the node in doubt issues on IND 31, which nobody else uses. All its MMEs would then spoil each other's vectors, and so would two sites in that state.

**The rest was given up, after that attempt and by this proof.** With its old file and nobody to ask, the node sees just what it sees at any restart in a split. So it must authenticate, below the ceiling and on either half of the site's INDs.
The successor must authenticate too, above the ceiling, since the first node may have issued anything up to there. It changes halves at each restart, so both come to use one IND, and the lower SEQs are then stale.
Keeping them apart would take 20 INDs for a site, or 15 with a flush before each new slot, and it has 10. No SQN repeats, and the node stops as soon as it reaches another site.
That proof assumes that every restart changes halves. [Without that rule](../halves-of-the-inds.md), `itGivesNoStaleVectorIfItsFileIsOld` passes.

**Third fix.** Once sites [rebuilt lost nodes by themselves](../self-healing.md), one network fault could cause this. Every replica at a site of several nodes got a tenure, whatever its file says of moves.
That covered a node that returns with its old file, and one that runs on, cut off with its MMEs. But a site of two nodes with one down then gave no vectors in a split.

**Fourth fix.** [Only a recovery changes halves](../halves-of-the-inds.md#what-was-built), and the successor keeps off the silent node's. The proof's assumption is gone, and so are the tenure and the first fix's refusals.
That page lists what is left. Before an upgrade is finalized, the log has no list of issuers, so a successor's reboot still brings it to the old node's half.

**Tests.** `FormerHolderTest`, of which two were expected to fail. In `LostNodeTest`, `aNodeThatIsCutOffWithItsMmesAndItsStandInBothGiveFreshVectors` and the five that follow it.
