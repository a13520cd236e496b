# Cancels kept going to a relay that had lost their MME

**Found by.** Two independent testers, of cancels and of relays.

**How it showed.** With a pair of relays, of which the first answered 3002, none of 1,000 CLRs had reached the MME after 151 s.

**Cause.** Failures were counted for each notice, and a route changed only after four. Relays that had not carried the host were never tried
while one that had was connected.

**Fix.** Agents tell every shard when a relay fails to deliver to a host, and when it succeeds again. A shard prefers routes with no
failure, and then the oldest failure. Once the host has been heard behind another relay, first copies skip the failed one too.

**Cost.** A relay's error does not prove that it passed nothing on, so a copy that was sent in vain still lives 12 s. A new message on
links.

**Test.** `AgentsTest` and `RelayEvidenceTest`, which use the new message and so cannot run on the old code.
