# Turns whose work grew with a partition

**Found by** a model that reviewed the code, after [a node's return](../two-hundred-million.md#the-cause-of-that-spell) had stalled its stand-in. A tester, also a model, showed that stall on real processes: beside a dead site, over half of the ULRs and SRRs failed for minutes, since each stalled node counted as sick and withdrew in turn.

**Cause.** Requests were bounded in each turn, and recoveries were not. The simulator could not tell, since its turns take no time.

**Fix.** The simulator now counts the rows that a turn touches, and fails above 100,000. A shard that merges an offered table or brings a retiree back counts as copying, so only a wait of 2 s makes it sick.

| Step | Now |
|---|---|
| Merging a returning node's INDs | 2,048 rows a tick |
| Taking a lost stand-in's INDs from the log | 4,096 rows a tick, before the recovery's entry. After it, a restart would not know that it had to go on. |
| Making a new lane's rows | 32,768 a tick, also before that entry |
| Copying a retiree that returns | 32 chunks a tick |
| Closing a table during its checkpoint | The checkpoint keeps the pages, and nothing is copied. |
| Clearing the counters of an odd replica | Gone. The lane's floor passes them all, and another subscriber's counter only skips some SEQs. |
| Listing the owed notices, for each checkpoint and comparison | A page at a time, from an image. The list of their targets is still copied at once, at 4 bytes each. |
| Queueing the notices after a start, a new state or `hss forget` | 2,048 a tick |

**Cost.** A recovery after a lost stand-in takes 2.4 ms longer for each 1,000 subscribers of a partition, and a retiree returns at about 200 MB a second. Both figures are computed. The count is one addition for each row that a request touches.

**Measured.** With 2 million subscribers, five times the peak, a dead site and two cores a site, a request took 8.2, 8.1 and 8.2 µs before the count and the new ids of MMEs, and 8.2, 8.2 and 8.1 with them, in alternating runs on an EPYC.
In the tester's case, with 2 million subscribers a shard under the storm, no request failed after the node's return, where 917,431 had. The rebuild before it took 18 s, in which 64,438 failed. That is one run. The other steps were not timed.

**Left.** These are still one step. Each is applied as an entry, or decides on a whole state, so it needs a new entry or a new step of the log.

| Step | Grows with |
|---|---|
| `hss forget` | The notices that it drops, and the places of waiting centres and other serving nodes that it searches. The replicas number their notices differently, so they have no common order in which to stop half way. |
| Checking a state that replaces an odd one | The subscribers |
| A table's index, when it doubles | Its rows |

**Tests.** `LongTurnsTest` and `LargeTableOfIndsTest`, with four planted bugs whose names end in `in-one-turn`, and `RowsTest.closingCopiesNoPageThatAnImageHasYetToRead`.
