# A returning node took a revoked token

**Found by** an independent tester of the core under load, a model. A site that is cut off was known to do the same.

**How it showed.** After 6 of 10 plain restarts on busy cores, a token that had been revoked meanwhile listed subscribers.

**Cause.** If the owner did not answer, `TokenWatch` took the newest copy in reach, and reads, traces, local backups and waivers were allowed on it. Before a node's links are up, that copy is its own.

**Fix.** No list counts that an owner has not confirmed within the lease. The fallback and its list of paths are gone.

**Cost.** A site that is cut off gives every token of the cluster 503. Its operator needs a token in a file, which `hss init` makes for each agent.

**Test.** `TokenTrapsTest.aSiteThatIsCutOffTakesNoTokenUntilItIsBack` failed without the fix. The simulator's `TokenRun` no longer excuses unconfirmed lists.
