# After a waiver, subscribers that were kept got no texts

**Fixed**, by [a mark in the log](#the-final-fix-a-mark-in-the-log).

**Found by** an independent tester of the operator's tools, on real processes.

**How it showed.** With two nodes a site, a waiver beside one empty disk lost the last changes of half of the partitions. The import that had made them was run again, as the runbook says, and exited 0.
Of its 200 subscribers, 40 then got 5001 for an SRR by number, for good, and another subscriber could be given the same number. `hss audit` was clean.

**Cause.** A number's claim lies in the number's partition, and the record in the IMSI's. The waiver lost the claim and kept the record. An import leaves a subscriber that exists alone, so nothing claimed it again.
Likewise a number that had moved could be back with its old subscriber, and still with its new one. Every earlier test of a waiver lost the same changes in all partitions, or looked at one record.

**First fix.** A waiver that accepts a loss goes on to check every stored number against the directory, and claims those that lead elsewhere, by the same steps as a write. It changes no record.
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
A whole fix needs the mark in the log, and nodes that finish the mending by themselves.

## The final fix: a mark in the log

The entry that covers a waiver or two lost disks also marks its partition as in doubt. A waiver that no recovery follows gets an entry of its own.
Serving replicas announce the mark to the agents. While an agent knows of any mark, a number that leads to nobody gets busy, and so does a write that gives a subscriber a number that it lacks.
The owner of the first such partition asks one agent to mend. That agent's admin thread reads all subscribers, 50,000 a second at most, and then ends the marks that it saw before it began.

| Question | Options | Choice |
|---|---|---|
| Which numbers are in doubt | Those of the partition that lost changes; all | All. A record that is set back has a number whose claim, in a sound partition, has moved on. |
| Who refuses | Shards, as in the trial; agents | Agents. They hear every partition, so no entry need spread the mark, and the mender's calls need no flag. A shard refuses only while it has yet to announce a mark, and checks that as it answers. |
| Who mends | Shards; the agent that took the command; any agent that a shard asks | The last. Shards have no way to call other partitions, and the trial showed that one agent is not enough. |
| Progress | A cursor in each log; none | None. Another agent starts afresh, which costs time and no code. |
| The mark | A flag; a count; the index and the waivers so far | The last. A second loss during a mending must outlive its end, and can set a count back. |

**Cost.** After any waiver, new numbers wait for one reading of all subscribers. In one idle lab on three cores, 2 million took 49 s, so 40 million would take about 16 minutes. SRRs for stored numbers, and all other writes, go on.
A waiver beside a suspended site now spends its SEQs at once, and no longer when its site is rebuilt.

**Limits.** A number that a loss gives to two subscribers cannot be mended. The agent logs each pair, and `hss subscriber mend-numbers` lists them. That command also serves for [two old disks](early-rebuild-hides-a-waiver.md), and until an upgrade from 0.7.0 is finalized.
A number whose record is set back can be unknown until the mark's entry commits, as it was while its partition was down.

**Tests.** `LostNumbersTest` in the simulator: three kinds of loss, the death of all agents, and a waiver with no recovery. `LostClaimsTest` on real processes. Each random run ends only when no mark is left and every stored number leads to its subscriber.
