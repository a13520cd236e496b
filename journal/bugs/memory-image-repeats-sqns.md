# Restoring a machine's memory with its disk repeats SQNs

**Found by.** It was known from the design.

**How it showed.** By argument only. It was not run on a virtual machine.

**Cause.** The counters and the witness are in memory, and come back with the image.

**Test.** Expected to fail: `SqnLimitsTest.aMachineThatGoesOnTwiceFromOneImageRepeatsNoSqn`. The simulator cannot copy a process, so this only runs one seed twice. It illustrates the proof.

**No fix is possible, by this proof.** No code was tried. Take an image of a site that is cut off, and run it twice with the same AIRs. Each run must answer, and has no input that shows it the other.

- If the runs are alike, they give the same SQNs.
- If they differ by a clock or by hardware randomness, each still picks from the same SEQs below the ceiling, with no record of the other's choice. Some two runs meet, and two that each give the promised 200,000 vectors
  to one MME cannot avoid it within the 278,528.
- A hypervisor's notice of a restore, where there is one, is a record outside the image. It would let the node refuse, but a machine without one is left as it is.

Only asking another site before every vector could tell, and a lone site must authenticate without that. No fix is left to try.
