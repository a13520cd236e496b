# A profile that was taken just as it was deleted was briefly listed as incomplete

**Found by** a model, while it [made a deletion check every partition first](refused-delete-removes-the-profile.md).

**How it showed.** A subscriber took the profile between the DELETE's check and its write. The DELETE got 409, but the other partitions lacked the profile until it was put back, and the list called it incomplete.
If the agent died just then, that lasted until the next write that needed it.

**Cause.** Each partition deleted its copy alone.

**Fix.** Two steps. Each partition first closes its copy to new subscribers, unless it has one. Only if all have is any copy deleted. A subscriber's write treats a closed copy as a missing one:
it waits for the lease, and puts the profile again if it still exists. So a dead agent's first step needs no timer, and nothing else looks at it.

Leaving missing copies out of "incomplete" would have hidden the symptom, and with it a creation or a deletion that broke off.

**Cost.** One more write in each partition for a deletion. A new kind of log entry and of snapshot chunk, in format 6.

**Test.** `WritesTest.aProfileThatIsTakenJustAfterTheCheckIsDeletedNowhere`, which failed without the fix, `aDeletionWhoseAgentDiedAfterClosingTheProfileLeavesNoTrace`,
and `LateWritesTest.aClosedProfileStaysButTakesNobodyUntilItIsPutAgain`.
