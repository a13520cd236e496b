# The garbage budget failed on a busy machine

**Found by** a run of CI, with 2,641,168 surviving bytes against 2,300,000. It came again at our first try on crowded cores, with 2,543,256. It had been mended twice before.

**Cause.** The test measured real threads. Most surviving bytes are a few buffers, whose sizes follow the longest turn, and so the machine's load. Both earlier cures changed the statistic, and kept the threads.

**Fix.** The budgets of what survives are now a benchmark, behind `-Dhss.benchmark`. What the test was written for can be counted exactly: objects that a ULR leaves in a long-lived table.
`KeptObjectsTest` walks all that the simulator's shards and agents hold, before and after 1,600 attaches, and counts what is new.

| | New objects |
|---|---|
| Today | 217, none of them for an attach |
| With the planted bug `ulr-leaves-an-object` | 1,753 |
| Budget | 500 |

**A wrong step.** We first took the budgets of allocation out of CI too, for attaches and for the IMS. A second reader objected, since neither had failed. With five runnable threads a core, an attach allocated 2,919 bytes
against 7,800, and an IMS request 10,727 against 11,500. Both are back, unchanged.

**Cost.** CI no longer notices a long-lived array that is replaced, or objects that the transport keeps.
