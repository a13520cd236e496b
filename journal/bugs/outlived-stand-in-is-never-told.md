# A stand-in that was outlived by its home is never told so

**Fixed.** It stopped one partition's ULRs and SRRs. We saw no wrong answer or lost change.

**Found by** seed 800585 of the simulator, on top of b2b65b10. Sweeps of 8,500 seeds on slightly earlier code had none like it.

**How it showed.** Site b is suspended. At c, a stand-in rebuilds a partition, and stops. Its home returns and takes a later generation, which a grants. Then all of c restarts. The stand-in is the replica that remains, under its older generation. Meanwhile a reboots.
With every host up, a's recovery waits for c, and c finds no owner, for the 30 s that the run waited.

**Cause.** The replica at a ignores reports from the older generation. It is itself asking, so only its asks name the later one. `Inbox` takes an ask as such news only if that later generation is a stand-in's, and here it is the home's.

**Fix.** It is news also if the receiver's own generation is a stand-in's.

**A second case,** from a random run. The home was drained, and began to rebuild the partition when its stand-in died. The stand-in returned, and heard of a later generation which was no stand-in's and which no sibling had. It took that for a second process, and stopped its node.
A second process would have been away from home too, and taken a stand-in's generation. So a replica that is away from home now retires in place of stopping.

**Tests.** `OutlivedStandInTest` has both. They failed in 3 and in 12 of 12 tellings.
