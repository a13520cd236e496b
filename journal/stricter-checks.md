# Checks that excused too much

An excuse may rest on the faults that the simulator injected and on what clients saw. The [reviews of 0.8.1's tests](review-of-tests-for-0.8.1.md) named some that did not.

## A waived site's copy

`Salvage` failed about one seed in 1,500, and nobody knew whether the product was wrong. `WaivedCopyTest` scripts that case: the waived node stops with its folder whole, and its sibling rebuilds the partition from the other sites. Nothing is overwritten, so the check was wrong.

It was loose too. It skipped a partition whose home had no copy, compared only indexes, and never read files that were set aside. It asked who serves, where the rule is about disks.
It now starts a node on each folder, and on each set of files aside, and demands the site's best log with its term. That [found a bug](bugs/files-aside-lack-their-copy.md) at once, which 23,000 seeds of 0.8.1 had passed.
Letting only the nodes without a copy serve would not do: a retired replica may rightly set its files aside and serve again.

## A cancel after three IDRs

The simulated MME took any CLR with Reattach-Required for lawful once it had had an IDR three times. Now each of the last three answers must have met a fault within a second: a cut, queued, stalled or closed wire, a host that was down or paused, a clock's jump or an unsound disk.
The planted bug `ida-goes-unheard` drops every IDA, with no fault. The old checker let the lost registration pass, and the new one names it.

Any fault in the cluster counts, since the checker cannot know which replica carried the copy without asking the product. It errs the other way for copies that never reach the MME, as on three half-open connections: it does not excuse that cancel. No seed has met this.

## A write after a loss of changes

Any write could detach a restricted customer, even a refused one. Now its line must be stored first. A write that takes nothing away still may, since the lost changes may have lifted the restriction.

## Two that are left as they are

- `ProbationTest` counts from the third pause, and so does the manual by now.
- A replica still counts as behind while it lacks keys that any shard has announced. We did not get to that.

## Failures that were the checks' own

| Failure | Cause | Now |
|---|---|---|
| 5 of 3,000 seeds never had their data back. | A node of 0.9.0 was added beside one of 0.8.1, and the move rightly waited for an upgrade that the simulated operator never made. | He upgrades that site's nodes if the move still waits 15 s after the repairs. |
| A new SIM's last ULR was refused once, with no excuse. | The other MME's ULR had ended in doubt and had taken effect. The check knew only of ULAs. | A ULR in doubt counts, until that MME's next cancel. |
| 1 of 3,000 seeds had a replica that was cut off send an AIR away. | The AIR had come 1.3 s before the cut and gone on a detour, which the cut gave back. Its agent asked again at once. | Only calls that come after the cut count, as that second one does. |
| Three of the first 400 seeds with trusted disks had a rebooted node stop authenticating in a split. | A sibling had fallen silent, and the product had just been changed to stop then. That met a check which had just been made stricter. | The limit is in the manual, and is excused by the sibling's fault. |
| `AbandonedWritesTest` got 200 for an overtaken write, on crowded cores. | The played node read the clock after the client had read the write's age, so a delay between them dated the write too late. A real call names the start of the client's turn, which errs the other way. A delay of 50 ms there failed two of three cases. | With the turn's start it passed under that delay. The test has since been rewritten, and marks the later write as such. |
