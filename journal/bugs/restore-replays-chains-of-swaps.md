# A restore could not finish chains of swaps

**Found by** a tester, which was a model, and traced by a review. From a last site's backup, a few customers came back without service, and the repeat that the restore advised was refused.

**Cause.** The restore wrote the rows as they were, and then repeated each open swap through the API, in hash order. In such a backup the new SIM can be some swaps ahead or behind, and the API refuses a target that is swapping or swapped.

**Fix.** `OpenSwaps` follows each chain in the backup before anything is written. An old SIM whose number lies further along is retired. Otherwise its successor gets the service, if that is free. Only what is left goes to the API: a new SIM that the backup lacks, or a doubt. The advice for those is to set the SIM active, or to put the other into stock first.
That also replaces the restore's special case for a number that is held twice, and its swaps, which took over 2 s each.

**What failed.** We first gave the service to a `swapped` successor too, taking its copy for stale. A second tester, also a model, renumbered the chain's last SIM, and the restore then revived a retired card. We had also held decided swaps to the new rule against barred SIMs, which stranded customers that 0.9.0 had confirmed.

**What stays.** A swap onto a SIM that is swapped or has another customer, whose number is not further along, is named and left open.

**Cost.** One more pass over the backup if a swap was open, and one for each further link.

**Test.** `OpenSwapsTest`, and `WholeRestoreTest.aSwapThatTheBackupCaughtHalfwayIsFinished`.
