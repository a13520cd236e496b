# A waiver could lose a revocation

**Found by** the developers of tokens, models, who listed it.

**Cause.** A revocation is on disk at two sites. If both lose it, and the operator accepts that loss, the third still has the token.

**Fix.** From level 8, the log entry that covers a possible loss ends every token. The list keeps their names, roles and grants, so that the operator sees what to create again. Its version jumps, so that no late call from the lost history applies.

**Cost.** Most waivers lose nothing, and each that covers partition 0 now ends the tokens, the backup follower's among them. Tokens in files go on working.

**What failed.** We had this fix once and took it out, since the simulator then saw valid tokens refused. Its check now allows that after a waiver or `CHANGES_LOST`, and only then.
We then meant to end tokens only if the recovery follows a site that was suspended. That site cannot know it, since the suspension is among the lost entries.
The entry alone was not enough: between the waiver and that entry, the new owner still confirmed the old list. It now answers busy until then.

**Test.** `TokenTrapsTest.aWaiverThatLosesARevocationRevivesNoToken`.
