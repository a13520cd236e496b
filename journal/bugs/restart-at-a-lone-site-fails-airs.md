# A quick restart at a lone site fails AIRs

**Found by** seeds 32090 and 25988 of [two sweeps](../sweeps-before-0.8.1.md), and again by seed 2803 on e1da0c277. The first part is fixed, and the second is open.

**A partition that has just arrived (32090, 2803).** The time at which a replica last ran is in its node's witness, and did not move with it. `Downtime` took the lack of it for a long absence, and waited 3 s for links.
Usually a link was there, which ends the wait. In 2803 the site was cut off while the old node flushed its drop, and in 32090 the new node restarted alone before its replica had first been current.
We had taken the second for a recovery, and looked for a way to tell it from a replica that has missed a change of keys.

**Fix.** The last message of a hand-over says how much longer an absence would be harmless. The receiver counts that from the arrival of the last records, which is earlier, so a delayed message gains nothing.

**A slow disk (25988).** A restarted node gives no vector before its lane's first flush. In the seed, an AIR waited for keys and then for that flush, until its time was up.
The story shows only the second wait, with flushes of 4 to 8 s. The seed's took about 0.3 s, and we could not script its sum of two waits.

**Tests.** All have stories in `OpenSplitBugsTest`. That of the slow disk is expected to fail.
