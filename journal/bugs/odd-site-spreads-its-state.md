# The odd one out spread its state, and forgot its SQNs

**What happened.** A tester, a model, made one site differ, waited for the alarm, and wiped a second while the third was drained or rebooted. The odd site filled the empty disk. The one right site was then called odd, and the alarm advised erasing it. The same tester had an odd site send an MME a bar that only its own state had. And the journal admitted that a restart forgets a wrong offset by which SQNs were issued.

**Cause.** Being odd only kept a replica from answering calls, and from offering to own. It could still be elected, and it still claimed notices. The log passed its SEQs only at the rebuild.

**Fix.** An odd replica sends no state, and hands over as soon as another can own. It claims no notice while another site serves. As soon as it is found odd it has the owner's state sent, logs the raises that the two states differ by, and drops that copy. That costs one transfer, in which changes need both other sites.

**What is left.** If the third site is suspended, the odd one still fills the empty disk. We tried to refuse that too, but the third site's readmission then needs the empty one, and the partition waits for good. In the simulator the returning site then takes the odd state too, so all three agree on it and none is called odd. A restart before the comparison still forgets the offset.

**Tests.** In `DifferingReplicasTest`: `theOddOneFillsNoLostDisk…`, `theOddOneClaimsNoNotice` and `norAfterARestartInPlaceOfTheRebuild`. `alsoIfTheOtherSiteHasLostItsDiskMeanwhile` and `aRestartBeforeTheComparisonRepeatsNoSqnOfAWrongOffset` show what is left, and are expected to fail.
