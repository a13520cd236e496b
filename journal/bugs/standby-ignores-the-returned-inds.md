# A standby ignored the INDs of the node that returned

**Found by** two independent testers, of healing and of the core under load, both models.

**How it showed.** A node was cut off and given up, and its MME fetched vectors. It returned, and later rebooted. One other MME then got the holder's IND, and cards refused 19 of 19 held vectors.

**Cause.** A lane merged an offered table only if it had begun without one. A standby begins with a copy, which lacks all that its node gave after the cut.

**Fix.** A lane also merges the table that it began as a copy of. On the half with which the other lane went on, that one's entries come first: a copy may have all five slots down for MMEs that have since lost them.
A table from a disk that seems old still only fills free slots.

**Cost.** None that we know.

**What is left.** An offer is not acknowledged, so a link that breaks just then loses the table, as if its node had stayed away.

**Test.** `StandInIndsTest.aStandbyLearnsTheIndsThatItsNodeGaveWhileItWasCutOff` failed without the fix.
