# A stand-in's power cut spoiled the vectors of its last 20 ms

**Found by** the developer of stand-ins, a model. 0.8.0 listed it.

**Cause.** Slots are written behind the answers, which is safe because a reboot changes to the other half of the INDs. While the replaced node is silent, that half is taken.

**Fix.** A lane that is confined to its half stores the MME's slot before it makes the vector. At first it did not while it was cut off or its disk was slow, since the AIR must still be answered.
It now waits then too, and answers the waiting AIRs once a flush has hung for 0.3 s.

**A limit.** A node that is alone and can store nothing must either refuse or forget, and a site must authenticate in a split.

**Cost.** Each AIR of such a partition waits for a flush, which begins within 2 ms. We did not time that near capacity.

**Test.** `StandInIndsTest.aHeldVectorOutlastsAStandInsPowerCut` and `soDoesOneThatItGaveWhileItWasCutOff` were expected to fail, and pass. `aStandInThatIsCutOffAnswersThoughItsDiskHangs` shows that it goes on answering.
