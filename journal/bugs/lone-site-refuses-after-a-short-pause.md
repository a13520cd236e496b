# A lone site refused AIRs after short pauses

**Found by** the developer of the waits for keys, a model. 0.8.0 listed it as their cost.

**Cause.** Any pause could hide an acknowledged change of keys, so a node asked for 3 s after a long one, and began again after each short one.

**Fix.** A change of keys [now waits for every site](old-keys-on-slow-links.md) that is not suspended. So a replica has all acknowledged keys if it was current within half the time after which it could be suspended or given up.
From level 8 on, such a replica holds an AIR for one lease at most, and then answers.

**Cost.** A change of keys that got 503 may be missing at such a replica. So may one that was acknowledged because an operator replaced or waived a running node within those 6 s.

**What is left.** Later in a split, a long pause still costs 3 s, since the split may have ended during it. [A later fix](lone-node-waits-six-seconds.md) ended the other waits.

**Tests.** In `SimSwapTrapsTest`, `aLoneSiteAuthenticatesJustAfterALongPause` and `aLoneSiteThatKeepsStallingAuthenticates` were expected to fail, and pass.
The stories of the waits now suspend the silent site within a lease, so that their change is acknowledged as before. We had first let it end in doubt. That lengthened their stall until links closed, and 4 tellings of 150 failed.
