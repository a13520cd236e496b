# The repeat of a rollback's Reset skipped the MME that the first run had named

**Found by.** An independent tester of migrations. No release had it.

**How it showed.** A relay was down while a range went back, so `hss reset --prefix` named its MME and exited 1. With the relay up again, the same command exited 0 and sent that MME nothing.

**Cause.** The cluster knows an MME by its registrations, or by the list that a Reset leaves. The first run erased the range's registrations, and cleared the list because no range was left in doubt.

**Fix.** A range's departure ends the doubt about its phones, but keeps the list. Only `hss reset --finish` and `hss forget` shorten that, as after a restore.
Releasing the range only once every MME had confirmed was weighed: one dead MME would keep outdated registrations for good, and agents run the command one after another.

**Cost.** A later Reset names a retired MME until one of those two commands is run.

**Test.** `DeparturesTest.theMmesOfARangeThatWentBackAreKnownUntilTheOperatorIsDone`.
