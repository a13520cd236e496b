# After a waiver, subscribers that were kept got no texts

**Fixed** by the end of `hss site waive --accept-loss`. **Open** until then, and for a loss that nothing shows.

**Found by** an independent tester of the operator's tools, on real processes.

**How it showed.** With two nodes a site, a waiver beside one empty disk lost the last changes of half of the partitions. The import that had made them was run again, as the runbook says, and exited 0.
Of its 200 subscribers, 40 then got 5001 for an SRR by number, for good, and another subscriber could be given the same number. `hss audit` was clean.

**Cause.** A number's claim lies in the number's partition, and the record in the IMSI's. The waiver lost the claim and kept the record. An import leaves a subscriber that exists alone, so nothing claimed it again.
Likewise a number that had moved could be back with its old subscriber, and still with its new one. Every earlier test of a waiver lost the same changes in all partitions, or looked at one record.

**Fix.** A waiver that accepts a loss goes on to check every stored number against the directory, and claims those that lead elsewhere, by the same steps as a write. It changes no record.
Where two subscribers have one number, nothing says which is right, so the command names both and exits 1. `hss subscriber mend-numbers` does the same alone.

**Not taken.** Mending after every waiver would read all subscribers at two sites, in the middle of an outage, although nearly every waiver loses nothing.
Refusing every unknown number until the mending ends would need a state in each partition's log, and a rule for clearing it across partitions. That was not tried.

**What is left.** Until the mending reaches a subscriber, its number is unknown and can be given away. The mending then names the pair. A waiver through the API does not mend by itself,
and neither do the losses that nothing shows: [a disk image beside a waiver](bug-waiver-beside-a-lost-disk.md), and [two old disks](bug-early-rebuild-hides-a-waiver.md).

**Cost.** That waiver waits until the partitions serve, and reads every subscriber and every claim once. It was not timed on a large cluster.

**Tests.** `LostClaimsTest`. Its first case failed without the fix, and its second is expected to fail.
