# 28 refused vectors of an earlier audit were not all explained

**Found by.** The audit, as [checking-under-load.md](../checking-under-load.md) records.

**How it showed.** Cards refused 28 vectors. The five that were read came from the audit's own MME, which used its vectors out of order after changing agents.

**State.** Not reproduced. It did not recur in three later records of independent testers. The other 23 were not read, and the audit was not run again for this.

**Test.** None is expected to fail, since no case is known that does. The audit still fails on any refused vector that the manual does not explain.
