# A suspended site authenticated a deleted SIM beside one survivor

**Found by.** An independent tester of sequence numbers, on real processes.

**How it showed.** a was paused until it was suspended, a subscriber was deleted, b died, and a resumed. It reached c, which had the deletion, and gave vectors in each of three tries over 12 s.
Another tester's records had the same from a full disk, beside a dead node or a second full disk.

**Cause.** Those two [can have no owner](two-sites-wait-for-an-operator.md), so a cannot catch up. A replica that had asked in vain served unless another site was serving, and c was only isolated.

**Fix.** Each replica announces the last entry that replaced or deleted keys. One that has no lease, and has not applied that entry, leaves its AIRs to the other.
Two replicas never defer to each other, since neither announces more than it has applied. Snapshots hold that index.

**What failed.** On paper:

- Deferring whenever a peer says that we are suspended. That misses a full disk's first minute, and sends AIRs away when no keys have changed.
- Storing nothing, and taking a snapshot's place in the log for a change of keys. A restart would then draw the other site's AIRs.
- Comparing applied entries. One ULR would then move all of a partition's AIRs.

In code, the first version read the clock while the disk was replayed, before the shard had one. After half of the restarts it announced nothing, which the test with a restart caught.

**Cost.** Until there is an owner, all that partition's AIRs go to the other site, and fail if it cannot answer them. With two full disks and the link to the third site down, it cannot for the first 1.5 s: `andThatFromTheMomentOfTheCut` is expected to fail.
During a bulk change of keys, a replica announces itself up to five times a second.

**Tests.** `SimSwapTrapsTest.aSuspendedSiteLeavesTheAirToTheOneSurvivor` and the two after it failed before. `twoSitesWithNoOwnerAndTheSameKeysEachAuthenticate` is their control.
They all passed with the node's rule taken out, since the agent picks the later keys too. So the first also runs with an agent that does not hear the survivor, and catches the planted bug `later-keys-are-ignored`.
