# A standby ignored the INDs of the node that returned

**Found by** two independent testers, of healing and of the core under load, both models.

**How it showed.** A node was cut off and given up, and its MME fetched vectors. It returned, and later rebooted. One other MME then got the holder's IND, and cards refused 19 of 19 held vectors.

**Cause.** A lane merged an offered table only if it had begun without one. A standby begins with a copy, which lacks all that its node gave after the cut.

**Fix.** A lane also merges the table that it began as a copy of. On the half with which the other lane went on, that one's entries come first: a copy may have all five slots down for MMEs that have since lost them.
A table from a disk that seems old still only fills free slots.

**The same loss elsewhere.** A table was dropped once it had been sent, so a link that broke just then lost it. It is now sent on each new link until a heartbeat shows that it was read.

**Cost.** A returning node may send its table twice.

**What is left.** The table waits in memory, for a minute. If its node restarts first, or reaches no successor, that is as if it had [stayed away](rebuild-loses-the-table-of-inds.md).

**Tests.** `StandInIndsTest.aStandbyLearnsTheIndsThatItsNodeGaveWhileItWasCutOff` and `HeldVectorTrapsTest.orIfItsLinkToTheNewNodeBreaksWithTheTableOnIt` failed without the fix.
