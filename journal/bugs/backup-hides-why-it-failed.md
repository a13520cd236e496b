# A backup at a site that was cut off blamed the admin API

**Fixed.**

**Found by** a model, as a lead. A test then showed it with the real command and admin server, before a played node that refused every read of the profiles.

**How it showed.** `hss backup` said that its address "does not answer as an admin API does". It kept no file, which was right.

**Cause.** The backup's header was already in the response's buffer when the first read failed. The 503's JSON followed those bytes.

**Fix.** The buffer is dropped before the error is written. A backup that fails once bytes have left still ends without its trailer, and the command says that it broke off.

**Cost.** None.

**Test.** `CommandConnectionTest.aBackupAtASiteThatIsCutOffSaysWhyItFailed`. It failed without the fix.
