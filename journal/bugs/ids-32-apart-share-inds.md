# Nodes whose ids were 32 apart shared their INDs

**Found by** an independent tester of healing, a model, on real processes.

**How it showed.** Node 1 was cut off and given up, and its stand-in, node 33, rebooted. Both then used one IND, and cards refused 16 of 16 vectors of node 1.

**Cause.** The log kept one bit for each id modulo 32, so the stand-in took its rival for itself.

**Fix.** From level 8 on, `Issuers` has the ids. A bit from level 7 stays until no silent node can be meant by it.

We first looked for a fix within the old format, by treating one's own bit as a rival's while a twin is silent. A stand-in with an empty disk then cannot tell which half is the twin's.

**Cost.** Four more bytes for each name, in a lane's reports. Finalizing makes each lane report once.

**Test.** `StandInIndsTest.nodesWhoseIdsAre32ApartKeepToTheirOwnHalves` failed without the fix. The tester's script renumbers a node in a way that `hss init` now refuses. With that step adapted, cards accepted all 16 vectors.
