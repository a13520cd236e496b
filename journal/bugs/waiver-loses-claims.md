# After a waiver, subscribers that were kept got no texts

**Fixed** by the end of `hss site waive --accept-loss`, or of the API's waiver with `acceptLoss=true`. **Open** until then, and for a loss that nothing shows.

**Found by** an independent tester of the operator's tools, on real processes.

**How it showed.** With two nodes a site, a waiver beside one empty disk lost the last changes of half of the partitions. The import that had made them was run again, as the runbook says, and exited 0.
Of its 200 subscribers, 40 then got 5001 for an SRR by number, for good, and another subscriber could be given the same number. `hss audit` was clean.

**Cause.** A number's claim lies in the number's partition, and the record in the IMSI's. The waiver lost the claim and kept the record. An import leaves a subscriber that exists alone, so nothing claimed it again.
Likewise a number that had moved could be back with its old subscriber, and still with its new one. Every earlier test of a waiver lost the same changes in all partitions, or looked at one record.

**Fix.** A waiver that accepts a loss goes on to check every stored number against the directory, and claims those that lead elsewhere, by the same steps as a write. It changes no record.
Where two subscribers have one number, nothing says which is right, so the command names both and exits 1. `hss subscriber mend-numbers` does the same alone.
At first a waiver through the API did not mend. Now its agent does, before it answers, and goes on if the caller leaves. The command sends `mend=false`, since it mends by itself to show the progress.

**Not taken.** Mending after every waiver would read all subscribers at two sites, in the middle of an outage, although nearly every waiver loses nothing.

**Tried, and not landed: refusing numbers until the mending ends.** A mark in each partition's log could stay for good if the mender died, so the trial used a lease in memory, in about 100 lines.
Before a waiver beside a lost disk, the agent told every shard to doubt its directory for 10 s, renewed that each second, and ended it after the mending.
A shard in doubt answered busy to fresh look-ups, and to claims by anyone but the holder. The mender's requests had a flag that let them pass.
A probe in `LostClaimsTest`'s lab asked site b for the numbers of the kept new subscribers during a waiver through the API. Each case ran once, and nothing else was run on this code.

| Where the shard refuses | No further fault | The mending agent's node is killed and started again |
|---|---|---|
| When a call arrives | 3 numbers unknown, probably by calls that were already waiting | 3 unknown |
| When it reads the directory | None unknown; waiver and mending took 2.5 s | 3 unknown, once the lease had lapsed |

So the lease closes the gap only while one agent lives. And nothing tells a waiver that lost changes from one that only might have, as beside [old `aside-` files](old-aside-files-refuse-a-waiver.md):
that one too would refuse new numbers, and the API's look-ups by number, until every subscriber had been read.
A whole fix needs the mark in the log, and nodes that finish the mending by themselves. That was not built.

**What is left.** Until the mending reaches a subscriber, its number is unknown and can be given away. The mending then names the pair. Nothing resumes a mending whose command or agent has died,
and none starts after a waiver that answered 503 for some partitions, or after the losses that nothing shows: [a disk image beside a waiver](waiver-beside-a-lost-disk.md), and [two old disks](early-rebuild-hides-a-waiver.md).

**Cost.** That waiver waits until the partitions serve, and reads every subscriber and every claim once. It was not timed on a large cluster.

**Tests.** `LostClaimsTest`. Its first case failed without the fix, and its second covers the API. The third sends `mend=false` to hold the state before the mending, and is expected to fail.
