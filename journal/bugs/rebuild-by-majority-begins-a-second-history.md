# A rebuild by majority allowed a second history

**Found by** an independent tester of the latest fixes, a model. No release had it.

**How it showed.** Site c was suspended, and a node each of a and b died. The others [voted for a rebuild](../rebuild-by-majority.md), and acknowledged changes. Then b's holder died, and the first two returned.
The one at b rebuilt from the old replica at a, and the changes were lost. That took one more event: a cluster file that lacked a node which had been added, or an empty disk on a's stand-in.

**Cause.** The node at b had missed the vote, had never seen the stand-in, and so vouched for the old replica. Nothing else stopped it once the stand-in was missing from the file, or had lost its copy.

**Fix.** The vote is undone. Beside a suspended site, a rebuild again needs an answer from every shard of the remaining one.

**Cost.** The old refusal is back, as a known issue: a silent node at each live site stops both rebuilds until one is started, replaced or removed.

**Test.** The first two cases of `SilentPairTest`. With the vote, an SRR named the replaced MME in all 12 tellings of each.
