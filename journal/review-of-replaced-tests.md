# A review of the tests and limits that changed after 0.8.0

A model that wrote none of the fixes read each change to an existing test, checker or promise. It did not rerun the planted bugs.

## Demands that came back

| What had gone | Now |
|---|---|
| A node that returns alone had to authenticate after 1 or 3 s. The stories had come to wait over 6 s. | Expected failures in `FormerHolderTest` and `LostNodeTest` |
| `SimSwapTrapsTest`'s swaps ran with the default time to a suspension, and then only with 0.3 s. | They pass with both. With the default, a change may end in doubt, and the site must still give a vector. |
| `ReplicaAgreementTest` ran at level 7, where an upgrade stays until it is finalized. | It passes at 7 and 8. |
| `mend-numbers` had to name two holders of a number, and exit 1. | `NumberMendingTest` passes. |

The random runs still demand no vectors in those 6 s, since the replica says that it is recovering.

## The new limits

| Limit | Verdict |
|---|---|
| A lone site refuses an SRR by number in a migration. | It holds. Two sites must be able to give a number to another subscriber, and the third sees the same whether or not they have. `RoutingTest.norIsItAskedAboutANumberWhoseHolderCannotBeConfirmed` shows the refusal. |
| No rebuild before a dead site is suspended, or beside a silent node at sites of two | Both hold. The only copy of a change may be out of reach, or the silent nodes may be rebuilding too. |
| A lone node refuses AIRs after a pause or an absence. | A known issue. A split can also end unseen without a pause, and a site may use old keys until it has a link. So the wait only narrows a case that remains, and it costs AIRs in a split. A fix must also change the tests that demand no old keys while links are made. |
| An old disk image recovers from a node that was given up. | A known issue. Nothing shows that the image is old, but the recovery could wait while its source has a silent sibling, as that of an empty disk does. A real power cut would then wait too. `GivenUpNodeTest.norOneWhoseSiblingHasRebootedToo` gets a former MME. |

## A wrong guess

A stand-in that was only cut off spoiled no held vector at its power cut, in any telling. It took a slow disk as well.
