# A profile that is taken just as it is deleted is briefly listed as incomplete

**Open.** No fix was tried.

**Found by.** A model, while it [made a deletion check every partition first](bug-refused-delete-removes-the-profile.md).

**How it shows.** A subscriber takes the profile between the DELETE's check and its write. The DELETE gets 409, but the other partitions lack the profile until it is put back, and the list calls it incomplete.
If the agent dies just then, that lasts until the next write that needs it. No write is refused.

**Cause.** Each partition deletes its copy alone. A fix needs a first step that closes the profile to new subscribers everywhere.

**Test.** `WritesTest.aProfileThatIsTakenJustAfterTheCheckIsDeletedNowhere`, expected to fail. It counts the copies from which the list is made.
