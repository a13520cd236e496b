# Two live sites wait for an operator

**Open.** No fix is possible for the first case while an old disk must be survived. The second was not tried.

**Found by** the author of the [suspension](../suspension.md). A reader of the code showed the first case on real processes.

**A node at a reboots in the first minute of c's loss.** a and c may have acknowledged a change that b lacks, and a's disk may be an image from before it. a and b would then hold exactly what they hold after a harmless reboot.
To go on would lose that change in the one history, so they wait in both. A shorter `suspendAfterSeconds` narrows the window, and makes the second case likelier.

**b is lost while c is suspended, and c returns.** b may already have recovered from a alone, or a from b, on the word that c counts for nothing. If a and c went on without b, a later loss of a's disk would let a recover from b, which lacks their changes.
That is why b must be waived first. An automatic waiver would also stop b when it returns, and was not built.

**Tests.** In `SecondFaultTest`, `aRebootInTheFirstMinuteOfTheThirdsLossWaitsForAWaiver` shows the first, which [a lasting witness](reboot-at-a-lone-site.md) cannot safely end. `aSuspendedSiteAndOneSurvivorGoOn` is expected to fail.
