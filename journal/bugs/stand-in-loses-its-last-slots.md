# A stand-in's power cut spoiled the vectors of its last 20 ms

**Found by** the developer of stand-ins, a model. 0.8.0 listed it.

**Cause.** Slots are written behind the answers, which is safe because a reboot changes to the other half of the INDs. While the replaced node is silent, that half is taken.

**Fix.** A lane that is confined to its half stores the MME's slot before it makes the vector. It does not while it is cut off or its disk is slow, since the AIR must still be answered.

**Cost.** Each AIR of such a partition waits for a flush, which begins within 2 ms. We did not time that near capacity.

**Test.** `StandInIndsTest.aHeldVectorOutlastsAStandInsPowerCut` was expected to fail, and passes.
