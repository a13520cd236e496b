# A lone site's backup held half of a swap

**Fixed** from level 8 on, but for the cases below.

**Found by** the developer of [the rounds](../backup-cut.md), a model, as one of their costs.

**How it showed.** We stopped one of a site's two nodes, swapped 24 SIMs, killed the other sites, and restored a backup that was taken with `--local`. With 0.8.0, 6 numbers were in neither SIM, and 10 old SIMs were active beside their new ones.

**Cause.** The site's partitions had stopped at different times. No restore could have mended it, since the last step erases the service from the old SIM.

**Fix.** The step that gives a SIM the service, and the one that takes it away, each name the other SIM's version. A partition keeps its last 64 KiB of them, with the service that was given up (`RecentSwaps`).
The backup completes each row that is older than such a step (`HalfSwaps`). If the site lacks the new SIM altogether, the old one goes back into its swap, which the restore names. In the same run, 19 swaps were then whole, and 5 had not begun.

At first a site that had rebooted refused to list its steps, so it could not be backed up at all. `LastSiteTest` showed that.

An old SIM that had stopped at `swapping` had just the version that the first step names, and so counted as current. The restore then swapped again, and lifted a bar that the new SIM had got since. Such a SIM is now retired too.

Waiting for all three sites before each step lost on paper. It stops swaps while a node is down, and a site that returns can still catch up by halves.

**Cost.** Up to 64 KiB a partition. Until later swaps push them out, those hold numbers, plans and Sh data even of subscribers that have been deleted. They hold no keys.
By the code, that data reaches only a local backup whose copy of the new SIM is older than the swap, and so lacks its deletion too. `aRememberedSwapRevivesNoDeletedSubscriber` checks the other case.

**Chains.** If a number moved twice, and the site missed both SIMs of the first swap, the first SIM was active beside the last. From level 9 on, a new SIM also keeps the steps of the last eight swaps that brought the service to it.

**Still open.**

- A swap that has been pushed out was not mended until [level 10](pushed-out-swap-stays-half.md).
- `hss export --local` takes the mended rows from the API after its listing. If the site lacks the new SIM altogether, the old one goes back into its swap there too, unless it has been deleted. It only warns of a SIM whose node catches up meanwhile.

Both commands now ask what the copy lacks (`MissedSteps`), warn, and exit 1.
A SIM that has missed three versions can hide a swap, but other writes raise versions too, so a warning can be needless.
Mending a chain by its doubled number lost on paper: the copy does not show which holder is the later, nor whether the other was swapped or renumbered.

**Test.** `OpenProvisioningBugsTest.aLoneSitesBackupHoldsNoHalfOfASwap` and `aSwapToASimThatTheLoneSiteLacksIsOpenAgain`. `norASwapWithoutTheOneBeforeIt` has the chains, and `TornCopyTest` the warnings.
