# A replaced SIM stays on 5G in a migration

**Found by** a tester, which was a model, on real processes.

**How it showed.** A range had moved here, and a SIM got new keys before the Reset. Another MME got 3004, but an AMF that brought the old context got 201, and kept the SIM after the Reset.

**Cause.** Only a ULR asked whether the old SIM's MME had been found.

**Fix.** From level 10 an AMF's registration asks too. A move is refused for good, and an initial registration waits.

**Test.** `AmfsTest.aReplacedSimOfAnotherHssRegistersAtNoAmfBeforeItsMmeHasDroppedIt`, with the planted bug `old-sim-moves-to-an-amf`.
