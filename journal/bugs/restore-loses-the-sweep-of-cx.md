# A restore loses what a sweep had yet to tell the S-CSCFs

**Open.** It was found by reading, after the same fault had been [mended for SWx](../serving-nodes.md#what-the-first-trial-found). It has not been tried on real processes.

**Cause.** After an edit of the catalogue, a sweep owes about 10,000 notices a second. A backup holds those that are owed, but not the sweep.
`Assignments.restore` takes each restored S-CSCF as told of the restored service. It drops a registration whose profile has lost its IMS service, and owes no RTR.

**Why it was left.** The fix for SWx pushes the profile to every restored server. On Cx that is a PPR for every VoLTE phone after each restore, which we have not measured.
And an RTR names the user's domains, which a backup lacks once the profile has no service. A backup that held each S-CSCF's domains and fingerprint would mend both.

**Test.** `RestoredImsTest.evenIfTheSweepHadYetToOweIt` is expected to fail. It shows the PPR.
