# Two live sites wait for an operator

**A limit.** No fix is possible while an old disk must be survived, and a reboot beside a suspended site needs no operator.

**Found by** the author of the [suspension](../suspension.md). A reader of the code showed the first case on real processes.

**A node at a reboots in the first minute of c's loss.** a and c may have acknowledged a change that b lacks, and a's disk may be an image from before it. a and b would then hold exactly what they hold after a harmless reboot.
To go on would lose that change in the one history, so they wait in both. A shorter `suspendAfterSeconds` narrows the window, and makes the second case likelier.

**b is lost while c is suspended, and c returns.** b may already have recovered from a alone, or a from b, on the word that c counts for nothing. If a and c went on without b, a later loss of a's disk would let a recover from b, which lacks their changes.
No protocol avoids that. Let a boot an image from before c's return, with c away again. b and that image hold just what they hold after a harmless reboot in a history where c never came, and must go on in that one.
b heard nothing in between, and a time limit at b would stop the harmless history too. So only an operator, who keeps b off, can let a and c go on.

**A site's only machine is new, beside a suspended site.** It has no memory. Its source may have been replaced or waived while cut off, and then holds what a rightful source holds. Only the lost disk and the absent site knew.

**Tests.** In `SecondFaultTest`, `aRebootInTheFirstMinuteOfTheThirdsLossWaitsForAWaiver` shows the first, which [a lasting witness](reboot-at-a-lone-site.md) cannot safely end.
`aSuspendedSiteAndOneSurvivorCannotGoOnUnlessTheOtherStaysOff` runs both histories of the second, and `aNewMachineDoesNotRecoverFromAProcessThatWasReplacedUnannounced` the bad one of the third.
