# A quick restart at a lone site fails AIRs

**Open.** **Found by** seeds 32090 and 25988 of [two sweeps](../sweeps-before-0.8.1.md). No fix has been tried for either.

**A partition that has just arrived (32090).** A replica does not note that it runs while it is behind a site that serves. One that has never been current thus has no note, which `Downtime` takes for a long absence. After a restart it waits 3 s for keys.
A fix must tell it from a replica that really has missed a change of keys. For a while the manual listed this wait as a corner case, which weakened the promise.

**A slow disk (25988).** A restarted node gives no vector before its lane's first flush. In the seed, an AIR waited for keys and then for that flush, until its time was up.
The story shows only the second wait, with flushes of 4 to 8 s. The seed's took about 0.3 s, and we could not script its sum of two waits.

**Tests.** Both have a story in `OpenSplitBugsTest` that is expected to fail.
