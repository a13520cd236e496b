# A routed ULR that was refused dropped the cancel that its MME was owed

**Found by** an independent tester of our fixes, a model, on real processes. No release had it.

**How it showed.** Under a mistaken route, the old HSS answered a ULR with 3004. Once the route was taken out, that MME never got the CLR that it had been owed.

**Cause.** The nodes heard of each routed ULR before it left, and dropped the cancel then, whatever the answer.

**Fix.** That word went with [the cancel that needed it](parting-cancel-hits-the-winner.md). The nodes hear only of a ULR that was accepted. This has no cost of its own.

**Test.** `MigrationTest.aUlrLeavesAtOnceAndChangesNothingHereIfItIsRefused`.
