# Two faults that only real machines have shown

**Open, and not reached.** Both were seen in [runs on real machines](../real-machines.md), which were not available for these fixes. Neither has a test, since nothing on one machine is known to show it.

| Seen | What is known |
|---|---|
| The first reboot of a survivor while a site was away failed about 5,000 AIRs in 3 s | An earlier build failed none. Three tries on one machine did not show it. An untested guess is a trunk that fills, which gives 4181. |
| Stalls, and moves of ownership with no fault, at 40 million subscribers | They were not traced. |
