# A `*` inside a label admitted other domains

**Found by** a tester, which was a model. With `mme*.REALM` in the list of peers, `mme1.other.REALM` got a vector. `udm.peers` and `udm.callbacks` let such names in too.

**Cause.** `PeerRule.matches`, which serves all three lists, compared only the text before and after the star.

**Fix.** A star that ends a label matches no dot. A leading `*.` still covers a whole domain, since MMEs' names have several labels.

**Cost.** A list that relied on the wider match must name those domains.

**Test.** `HostPatternTest`.
