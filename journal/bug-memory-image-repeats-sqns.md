# Restoring a machine's memory with its disk repeats SQNs

**Found by.** It was known from the design.

**How it showed.** By argument only. It was not run on a virtual machine.

**Cause.** The counters and the witness are in memory, and come back with the image.

**Why it stays open.** No fix is possible inside the machine. The copy has the same state and gets the same requests, so it gives the same answers. Only asking another site
before every vector could tell, and a lone site must authenticate without that.

**Test.** Expected to fail: `SqnLimitsTest.aMachineThatGoesOnTwiceFromOneImageRepeatsNoSqn`. The simulator cannot copy a process, so this only runs one seed twice. It illustrates the argument.
