# A restore loses what a sweep had yet to tell the S-CSCFs

**Fixed** from level 9 on. It was found by reading, after the same fault had been [mended for SWx](../serving-nodes.md#what-the-first-trial-found). It has not been tried on real processes.

**Cause.** After an edit of the catalogue, a sweep owes about 10,000 notices a second. A backup holds those that are owed, but not the sweep.
`Assignments.restore` takes each restored S-CSCF as told of the restored service. It drops a registration whose profile has lost its IMS service, and owes no RTR.

| Fix | Verdict, on paper |
|---|---|
| Push the profile to every restored server, as on SWx | That is a PPR for every VoLTE phone after each restore. And an RTR names the user's domains, which are gone with the service. |
| The scan lists what the sweep would owe | A follower copies a row only when it changes, and an edit of the catalogue changes none. |
| **Each registration in a backup has the domains and the fingerprint of the service as its S-CSCF was told them** | Chosen. The restore compares them with the catalogue, as the sweep would have. It costs the two domains and 8 bytes for each registered user. |

**Tests.** `RestoredImsTest.evenIfTheSweepHadYetToOweIt` and the two that follow it, with the planted bug `restore-loses-the-sweep`.
