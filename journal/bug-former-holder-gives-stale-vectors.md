# A node whose partition was rebuilt elsewhere gave stale vectors

**Found by.** Two independent testers, by reading. It was shown in the simulator, and not run on real processes.

**How it showed.** A node died, its site was suspended, and another node rebuilt its partition and served a card. The first node then started while it could reach
no other. The card refused all 15 of its vectors. None repeated an SQN, since the successor had started above the ceiling.

**Cause.** A restart takes the other half of the site's INDs, and so had the successor.

**Fix.** In part. A replica whose cluster file places it on a node that it does not hear gives no vector until it has once been current.

**Cost.** A node that restarts in a split, with a move due and the new node unheard, refuses those partitions' AIRs.

**Why it stays open.** With its old cluster file, the node sees just what it sees at any restart in a split, where it must authenticate. It stops as soon as it reaches another site.

**Test.** `FormerHolderTest`. `itGivesNoStaleVectorIfItsFileIsOld` is expected to fail.
