# The console's test sometimes missed a click

**Fixed** in the test. The console is unchanged.

**Found by** the full CI, on an idle machine.

**How it showed.** `ConsoleTest.findAndTheFormReadANumberAlike` ticked Barred and changed the number. Only the number was stored.

**Cause,** by inference. The driver finds an element's position and then clicks there, and the live tables above the form change their height meanwhile.
With a script that kept moving the form, the same failure came in one run of two.

**Fix.** The test presses the space bar on each box and button. With that script it then passed in both runs. Its assertions are as before.
