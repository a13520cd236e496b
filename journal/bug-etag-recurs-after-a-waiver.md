# An ETag can recur after a waiver

**Open.** No fix was tried.

**Found by.** A model, while it [fixed the same for a restore](bug-old-etag-matches-after-a-restore.md). Shown in the simulator.

**How it shows.** A waiver drops a change, and the subscriber's next change gets the same version. An `If-Match` with the lost change's ETag then matches a record that its sender never read.

**Cause.** A version counts the changes that the log has kept. A waiver raises SQNs past what was lost, but no stored version.

**Test.** `LostVersionTest.aVersionThatAWaiverLostIsNotGivenToAnotherChange`, expected to fail.
