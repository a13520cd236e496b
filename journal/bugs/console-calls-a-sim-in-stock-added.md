# The console said "Added" of a SIM that was in stock

**Found by** an independent tester of the console, a model.

**How it showed.** Adding its IMSI with its keys wrote nothing, and the page reported success.

**Cause.** After a refused condition the page compares the record with the form, and it left out the status.

**Fix.** It compares the status too. A record with an ICCID or addresses is never taken for the one that was added.

**Cost.** None known.

**Test.** `ConsoleChangesTest`, in Chromium.
