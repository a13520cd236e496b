# A waiver beside a lost disk was accepted like a harmless one

**Found by** a reading of the manual, and shown on real processes by an independent tester of disks. **Fixed**: every waiver is now treated as one that loses changes. The first fix, below, tried to tell them apart.

**How it showed.** With b down, a and c stored a subscriber. c died, and a lost its disk. The alarm advised the waiver, word for word as after a plain reboot. It got 200, and the subscriber then got 404.

**Cause.** Nothing asked why the partitions waited. The change was by then on c's disk alone, and the waiver gave that up.

**Fix.** The survey names each node that is recovering with no log, or with [files set aside](damage-deleted-the-log.md), while a site is awaited. A suspended site does not count, since it held nothing alone.
The alarm then asks for the silent node's disk, and advises no waiver. The waiver gets 409, and changes nothing. If c's disks are gone too, the change has no copy left, and `--accept-loss` ends the wait.

**A gap in that fix.** It missed an empty disk that had begun to copy from c when c died, since that replica has a log. A shard now reports the replicas whose lane has never been open on its disk, which also holds across a reboot.

**Old images.** We had argued that a booted image always looks like a reboot. That was too wide: b may have seen a store more than the image holds. Each replica now keeps the index up to which all three
sites have applied the log, and names it in its report. A disk that falls short is marked as damaged, so the survey names it, and its recovery counts as one from a lost disk.

**What failed.** At first that index had a record and a flush of its own. With two slow disks, the extra flush cost an election in `ServiceTest`. It now rides on the record of each commit, so after b's restart it is one commit late.

**Cost.** That one more option, also where nothing turns out to be lost, and where the files that are set aside come from an earlier repair. One byte for each record of a commit, and up to four while a site is away.
The target of a move that restarts while it copies also counts as an old disk.

**Tests.** `LostNodesTest.aWaiverBesideAnEmptyDiskIsRefusedUntilTheLossIsAccepted`, two in `SurveyTest`, `EmptyDiskTest.itShowsUntilItIsFilledThoughItHasEntriesAndReboots` and `anImageThatIsBootedShowsAsLostAndAPlainRebootDoesNot`,
and `SecondFaultTest.anImageFromBeforeTheThirdSiteLeftIsFoundOut`.

**What that left.** An image that holds all that b saw a store, such as one taken while b was away. Take two histories: a and c stored a change and a was put back to just before it; or there was no change, and a rebooted.
a's and b's disks and memories are the same in both, and only c knows the difference. So the waiver must be refused in both or accepted in both, and the second is the case that waivers exist for.

**The final fix.** Since no node can tell, none tries. The alarm and the command say that any waiver may lose changes, each needs `--accept-loss`, and the log [mends the numbers](waiver-loses-claims.md) after each.
The survey's search for lost disks is gone, and with it the tests above that named it. Dropping the option would have been simpler still, but a script that relied on the refusal would then lose changes unasked.
`LostNodesTest.aWaiverIsRefusedUntilTheLossIsAccepted` fails without this for a reboot. `SecondFaultTest.aWaiverBesideAnOldImageLosesChangesWithNothingToShowIt` keeps the case that forces it.

**An earlier script changed with it.** The one that showed repeated SQNs after a waiver waives beside such an image, and is now refused. With `--accept-loss` it goes on, and no SQN repeats.
