# A call with a field out of range stopped its node

**Found by** an independent tester of peers and links, on real processes, with an agent's certificate.

**How it showed.** One call for 11 vectors stopped each node that got it.

**Cause.** A node checked that a call could be decoded, and took its values on trust.

**Fix.** `CallBounds` checks each call before it is served: counts, the length of an AUTS, numbers, sites, SEQs, surcharges and static addresses. A failure closes the trunk.
The decoders stay as they are, since the log shares them and old entries must still be read.

**What went wrong on the way.** The first version missed a host key of 0, which the fuzzing found. It also refused the claim that holds the cluster's SQN mark, which is no IMSI, and no lab started.

**Cost.** A few comparisons for each call; not measured.

**Test.** `MalformedCallsTest`. Its first case failed without the fix. The second sends damaged calls that pass the bounds to a simulated cluster.
