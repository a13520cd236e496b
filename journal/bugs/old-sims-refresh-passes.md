# An old SIM's IMS refresh passes after a MAR or a restore

**Found by** a tester, which was a model.

**How it showed.** A SIM that another HSS had registered in the IMS got new keys. Its refresh was refused, but passed again after any MAR, even one whose challenge nobody answered, and after a restore.

**Cause.** The mark was the note of the keys that the last MAR had used, and no backup held it.

**Fix.** From level 10 new keys also set the mark that a new number sets, unless an S-CSCF is known to have had the old SIM. Only a first registration clears it. A backup holds it as a debt to unseen nodes.
An S-CSCF that still has the old contact takes the new SIM's attempts for refreshes, and so does one that has registered the new SIM since an old backup. So while track is lost, a refused refresh sends its S-CSCF an RTR, and the rightful phone starts afresh.

**Wrong guess.** We took each change of the mark to come with a write that a continuous backup sees. `FeedPageTest` showed one that does not, so the mark now reports its own changes.

**Test.** `ServingNodesTest.anOldSimThatWeNeverSawIsNotRefreshedAfterAMarThatNobodyAnswers` and `norAfterARestore`.

**Cost.** A backup has a debt for each such IMSI until it next registers in the IMS, also for a deleted one.
