# A SUCI can need another node than its subscriber does (open)

**Found by** a tester, which was a model, on real processes of 0.9.0.

**How it showed.** A site was cut off, and one of its two nodes was killed. About half of the phones that still got a vector by SUPI got none by SUCI.

**Cause.** Any node can reveal a SUCI, but `Reveal.key` picks one partition by a hash of it, and the call tries only that partition's replicas. One is on the dead node, and the others are out of reach. A phone's next SUCI draws afresh.

**The fix to try.** Have the agent choose among the partitions that its own site serves, and keep the hash only for spreading the work among those.

**Test.** `OpenSecondFaultsTest.soItDoesWithANodeDown` is expected to fail. It makes the agent's call, without HTTP.
