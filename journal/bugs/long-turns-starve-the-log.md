# After a pause in an overload, the sites stayed at a third of their rate

**Found by** the lead, a model, in the comeback at full size, once the sites could attach 850,000 phones a second.

**How it showed.** Each node paused for a quarter of a second in its collector, one just after the other. For the 50 s that the comeback had left, the sites then completed about 290,000 attaches a second.
Of the ULRs that had vectors, 2.9 million failed, each after three tries of 1.5 s. The collector's pauses were short for most of that time, and a fifth of the cores' time was idle.

It came back on demand: in a comeback, stop one node for 0.5 s, and 0.15 s later the other. Sites of two shards were well again after 3 s, and only those of four stayed down.

**Cause.** A profile showed entries being applied whose proposals had already expired. So the log itself was over 1.5 s behind, though no thread was short of time for it.

A thread reads a trunk once in a turn, and took at most 1 MiB. It took only 256 KiB while [another thread had its shard](../stand-ins.md). At that rate twin shards send each other about 20 MB a second, by arithmetic.
A turn that reads a flood of retries lasts 50 ms or more, which leaves 5 to 20 MB a second. An agent's window does not count calls that wait for another site, so nothing slowed down. Each ULR was applied, failed all the same, and came twice more, which kept the turns long.

We did not log the trunks' backlog, so this rests on the profile, the arithmetic and the cure.

**Fix.** A turn takes up to 4 MiB from a shard. The small bound was meant for floods of calls, and still holds for those. Also, the entry of an expired proposal no longer searches all that wait, which was up to 7% of the shards' time.

| 40 million subscribers, both nodes stopped; one run each | Attaches were below the usual rate for, s |
|---|---|
| Before, with a window of 5,000 calls | 14 |
| After, with that window | 6 |
| After, with the usual 2,500 | 4 |

**Tests.** `LinksTest.aLongTurnsEntriesAreTakenWhileTheSeatIsAwayButNotAsManyCalls`. No test counts the reads of a turn, or the searches.

**Wrong guesses.** We first blamed the collector alone, and then `Leader.canAdopt`, which walks the log once for each proposal that is carried into a new term. That took under 1% in the profiles.
In the first run one node also made 4 GB of garbage a second, in two bursts. That walk could explain it, since it copies shelved pages, but no profile caught such a burst.

## What is left

Such a pause still fails the ULRs that are under way, and costs about 4 s of a comeback's 57.

**With the fix, [two of three comebacks](../time-table.md#the-comeback-before-and-after-091) on a quiet machine still had such a spell,** and lost their first round by it. 0.9.0 failed far fewer ULRs in the runs between them, so one of this release's changes may make it likelier.
Their collections were short, and we kept no more than totals. These are untested leads:

- The disk. At that rate both sites together write 530 MB a second to one virtual disk, and each shard has a flush under way nine tenths of the time. We measured that in a run with no such spell. In one earlier collapse the log's batches had grown to 10 MB a shard, and [larger drains](../bytes-in-and-out.md) leave the spool less slack.
- A flush of 0.3 s makes an owner resign, which sends all its calls down the general path.
- An update may wait 1.26 s at its gate. That leaves its call 240 ms, and in an overload a call takes 140 ms at the median.
- [A shard that lags](slow-shard-throttles-its-site.md) is new in this release too.

This may be [the collapse just above capacity](../time-table.md#the-collapse) that earlier releases had, but we have not shown that.
