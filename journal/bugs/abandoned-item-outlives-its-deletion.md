# An abandoned PUT of an item outlived its later DELETE

**Found by** an independent tester of the fixes of provisioning, a model.

**How it showed.** A PUT of a new profile or APN was held up. Its caller deleted the item 3.5 s later and got 404. Then the PUT stored it. Release 0.8.0 does the same.

**Cause.** A request that is held up yields to a later version of its item, and a deletion that found nothing drew none.

**Fix.** It draws one. Items have versions from level 8, so this waits for finalizing.

**Cost.** Each name that is so deleted keeps a row in the number directory. A 404 for an APN changes its profile's ETag.

**Test.** `WritesTest.soItDoesToADeletionThatFoundNothing`.
