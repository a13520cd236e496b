# The odd one out spread its state, and forgot its SQNs

**What happened.** A tester, a model, made one site differ, waited for the alarm, and wiped a second while the third was drained or rebooted. The odd site filled the empty disk. The one right site was then called odd, and the alarm advised erasing it. The same tester had an odd site send an MME a bar that only its own state had. And the journal admitted that a restart forgets a wrong offset by which SQNs were issued.

**Cause.** Being odd only kept a replica from answering calls, and from offering to own. It could still be elected, and it still claimed notices. The log passed its SEQs only at the rebuild.

**Fix.** An odd replica sends no state, and hands over as soon as another can own. It claims no notice while another site serves. As soon as it is found odd it has the owner's state sent, logs the raises that the two states differ by, and drops that copy. That costs one transfer, in which changes need both other sites.

**Tests.** In `DifferingReplicasTest`: `theOddOneFillsNoLostDisk…`, `theOddOneClaimsNoNotice` and `norAfterARestartInPlaceOfTheRebuild`.

## Beside a suspended site

The odd one still filled an empty disk there. The returning site then took that state too, so all three agreed on it. Nobody could prevent that, since a rebuild needed all three sites.

| Option | Verdict |
|---|---|
| Refuse the state there too | Tried. The third site's readmission needs the empty one, and the partition waits for good. |
| Readmit without the empty one, and let the third site fill it | It changes what counts as a majority, and helps only while the log still reaches that site. After a long absence, the odd state alone has the acknowledged changes. |
| Mark a state that descends from the odd one | It keeps the alarm, and leaves nothing sound to rebuild from. |
| **Rebuild while the sound copy is still there** | Chosen. No format changes. |

So the odd one takes the owner's state as soon as the third site warrants a suspension. It stores no entry meanwhile, so the suspension commits only once it is sound. If the owner's disk is lost first, nobody is suspended, and the odd one keeps its state to itself.
We had [refused to rebuild unasked](../comparing-replicas.md#what-follows-a-verdict), since two sites with one release can be wrong together. So it waits for level 10, where all run one release.

Our first try waited for good with a wrong offset. The raise that must precede the new state needs the odd disk, which takes no entries. It now pauses for its raises. A follower that gave up a state also said so only at its next flush, which an idle partition never has.

**Cost.** That partition takes no change for the time of one copy. A shard's odd replicas take turns, and each gives up after 10 s.

**Tests.** `theOddStateOutlastsNoSuspension…`, `aRebuildBesideADeadSite…`, and the planted bug `odd-one-waits-for-the-third-site`.

## A returning site waited for the state that was kept from it

**Found by** the developer of that fix, a model, on real processes. The owner was killed, a second site lost its disk, and the owner returned within the minute. The partition never served again.

**Cause.** The returning site had every entry that the odd one had dropped, but its disk did not say that they were committed. Its rejection so asked for a state, which the odd owner keeps to itself.

**Fix.** Such an owner asks whether the follower has its log's base, and keeps the entries behind it. If the log has left that site behind, the partition still waits: see [the known issues](../../docs/known-issues.md).

**Test.** `aSiteThatReturnsNeedsNoStateOfTheOddOne`.

## What is left

The odd one fills an empty disk if no sound copy is in reach and the partition would otherwise wait for good:

- The operator waives the third site.
- The third site is suspended and the rebuild has not ended: it was given up, is paused for a raise, or waits for its turn.

A restart before the comparison [still forgets a wrong offset](flipped-bit-acknowledges-a-write.md#what-is-left).
