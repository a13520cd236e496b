# A restore from a copy did not wait for the original's follower

**Found by** a reader of the code, a model.

**How it showed.** A follower is stopped, and a copy of its folder is restored over the running cluster. That cluster is then lost, and the original is restored. It knows nothing of the first jump. On real processes it began only 1,536 SEQs above the first restore, which one restart of a node would have passed.

**Cause.** A restore waits for every follower but its own folder's, which gets a note instead. A copy has the same number in its file `follower`, but keeps the note to itself.

**Fix.** A follower writes its folder's path and inode to the file `place`. A restore names the follower only if they still hold.

**A hole in that fix**, found by an independent tester of restores, a model. A rehearsal from the copy wrote the copy's own place, which then held for every cluster. A later restore from the original began 33 million SEQs too low. Each line of `place` now names the cluster that knows the folder there.

**Cost.** A folder that was moved, or is mounted elsewhere, counts as a copy. Its follower must then run, or be given up, for a restore over that cluster.

**What stays.** A copy knows nothing that followed it, so restores into new clusters have [the limit of two folders](two-folders-repeat-sqns.md).

**Test.** `CopiedFolderTest`.
