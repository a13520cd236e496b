# A burst with large answers reset a peer that read at full speed

**Found by.** An independent tester of Cx and Sh, a model.

**How it showed.** 4,000 UDRs for documents of 35 KB ended in "it does not read". With separate agents, SARs for a profile of 47 KB made a node drop its link to the agent.

**Cause.** The window counts calls. A window of such answers is over the 16 MiB that ended a connection, and the 64 MiB that end a link. Requests that had been read also kept starting while their peer was behind.

**Fix.** Each connection paces its SARs, UDRs and SNRs, which wait at their gate meanwhile. 768 may always be open. Each answer allows three times those that were open as its call began, up to 48 MiB at the size of the last answers. Answers that were written while the socket was behind count too.
A connection now ends at 64 MiB.

**What failed.** Pacing to 8 MiB, within the former limit. Nothing was reset, but 85 to 90% of 8,000 UDRs were shed, since each round of about 200 waits for another site. Starting nothing once 1 MiB was unsent: a tester, a model, paused a server's reading for 2 s, and 1,032 of its 1,800 SNRs were shed.

**Test.** The agent's `LargeAnswersTest.aBurstIsAnsweredInPartsThatFitTheSocketsQueue` and `aServerThatIsBehindWaitsAlone` failed without the fix.

**Cost.** A burst of 2,000 on a quiet connection takes two rounds of answers instead of one. A peer that does not read can hold four times the memory.

**Answers that suddenly grow.** Pacing goes by earlier answers, so hundreds of calls can be open when the next ones turn out large. Several connections can also fill one link together.
So once 56 MiB wait, the agent refuses in place of each further answer, and a node does so for each of over 1 KiB. The result is 3002, since the request may have taken effect. The connection, and all that is queued, stays.
To keep to 768 calls always would be simpler, but would hold a connection to about 6,000 UDRs a second. `aBurstFitsAlsoIfItsAnswersSuddenlyGrow` failed without this. The node's half has only `CallsTest` and `LinksTest`, which came with it.

**Two faults of the pacing,** found by a developer, a model, in reading it again. SCTP's queue had kept its own limit of 16 MiB; both transports now share one constant, which no test has run over SCTP.
And the requests that waited for a peer to read made their gate think itself overloaded, so that it cut others' bursts short. They no longer count (`aServerThatIsBehindIsNoOverload` failed before).

**Several servers at once.** An independent tester of rights and peers, a model, had four servers burst 2,000 such UDRs each. A light MME's ULRs waited behind them, and some got 3002. The 48 MiB now hold for a thread's connections together, though each may always have 1 MiB open.
`severalServersTogetherHaveNoMoreOpenThanOne` failed before. In one run each of five bursts, on a busy machine, the slowest attach fell from 1.8 to 1.2 s, and refused ULRs from 2 to 0. The cost: 22% of the UDRs were shed, where 6% were.
