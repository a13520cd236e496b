# A restore repeated a swap over the new SIM's Sh data

**Fixed.**

**Found by** an independent tester, a model.

**How it showed.** A server changed a document as soon as a swap's new SIM served, and the backup ended before the old SIM was retired. The restore exited 0 with the former document, in 5 of 5 swaps.

**Cause.** Both rows had the number. The restore gave it to the old SIM, which dropped the new SIM's documents, and then swapped again.

**Fix.** A new SIM that has the number keeps it, and the old one is written as `swapped`. Only a swap that had not got so far is repeated.

**Test.** `WholeRestoreTest.aSwapThatTheBackupCaughtHalfwayIsFinished`, whose new SIM has a bar of its own.
