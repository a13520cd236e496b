# The console activated a swapped SIM unasked

**Found by** an independent tester of the console, a model.

**How it showed.** One press made a stolen SIM active and unbarred.

**Cause.** The button treated every status like stock.

**Fix.** It asks first, unless the SIM is in stock.

**Cost.** One more press.

**Test.** `ConsoleChangesTest`, in Chromium.
