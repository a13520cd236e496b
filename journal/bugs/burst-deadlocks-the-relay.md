# A burst of relayed requests deadlocked the agent and a server

**Found by.** An independent tester of the relay and the border, a model.

**How it showed.** A server that had connected to us, and read and wrote in turn, got 9,000 CCRs at once. Both sides stood still for 8 s, and nearly all got 3002.

**Cause.** We stopped reading an accepted connection once 1 MiB was queued for it, as if all of that were answers. The server then blocked in its write, and read no more.

**Fix.** A connection is read for as long as it owes an answer to a relayed request, over TCP, TLS and SCTP. It takes at most 12 MiB of such requests, from all threads and agents together, so they alone cannot reach the 16 MiB at which it is reset.

**Test.** `DiameterSocketsTest.aPeerThatOwesAnswersIsReadThoughOurQueueToItIsLong` and `RelayFailoverTest.aPeerIsReadForAsLongAsItOwesAnswers`. The change for SCTP was not run.

**Cost.** A peer that owes such an answer, floods us and does not read is reset at 16 MiB, where it was slowed down before.
