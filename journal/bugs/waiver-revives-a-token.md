# A waiver can lose a revocation (open)

**Found by** the developers of tokens, models, who listed it.

**Cause.** A revocation is on disk at two sites. If both lose it, and the operator accepts that loss, the third still has the token.

**What was tried.** Ending all tokens whenever a partition covers a possible loss. The simulator then refused valid tokens in one of 300 seeds. Most waivers lose nothing, and each would have ended every token, the backup follower's among them. We took it out again.

**What is left to try.** Acknowledge a revocation only once every site that is not suspended has it, and end the tokens only if a recovery follows a site that was suspended.

**Test.** `TokenTrapsTest.aWaiverThatLosesARevocationRevivesNoToken` is expected to fail.
