# A cluster that is being restored forgets which IMSIs another HSS has

**Found by** a tester, which was a model, on real processes.

**How it showed.** After a restore in the middle of a migration, new keys for a range that had since moved here never cancelled the stolen SIM's MME. And keys that were repeated for a routed range, before the cluster was opened, cut the rightful phones off when it moved.

**Cause.** An agent is closed by emptying its peers and routes, and the API asked those settings whether an IMSI is routed. So the restored rows lost that mark, and later writes counted as our own.

**Fix.** The API asks the cluster file's routes, open or closed.

**Test.** `RestoredResetTest.aClusterThatIsClosedForARestoreKnowsWhichImsisAnotherHssHas`.
