# The garbage budget failed on a busy machine

**Found by** a run of CI, with 2,641,168 surviving bytes against 2,300,000. It came again at our first try on crowded cores, with 2,543,256. It had been mended twice before.

**Cause.** The test measured real threads. Most surviving bytes are a few buffers, whose sizes follow the longest turn, and so the machine's load. The bytes allocated for an attach follow it too, since
a starved cluster refuses more. Both earlier cures changed the statistic, and kept the threads.

**Fix.** The budgets of bytes are now benchmarks, which run only when named. What the test was written for can be counted exactly: objects that a ULR leaves in a long-lived table.
`KeptObjectsTest` walks all that the simulator's shards and agents hold, before and after 1,600 attaches, and counts what is new.

| | New objects |
|---|---|
| Today | 217, none of them for an attach |
| With the planted bug `ulr-leaves-an-object` | 1,753 |
| Budget | 500 |

**Cost.** CI no longer notices short-lived garbage. Counting that in the simulator would mostly count the simulator's own.
