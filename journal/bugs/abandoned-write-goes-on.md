# A write whose caller gave up could undo a later one

**Fixed wherever the close reaches the agent.** The rest is open.

**Found by** two independent testers, of provisioning and of the whole system, on real processes.

**How it showed.** A bulk load at a site that was cut off got no answer in 3 s, so its caller closed the connection and repeated it elsewhere. One subscriber was then barred and one deleted.
When the split healed, the bar was lifted and the deleted one was back. Plain PUTs to a paused agent did the same, and so did the rows under way at a load's own 503.

**Cause.** A raised version voids only an attempt that has already read. An agent retried with a fresh read, and never learnt that its caller had gone.

**Fix.** A write asks whether its caller still waits *after* it has read the version, in `Provisioning`. If so, anything that the caller does once it has given up raises that version.
No timing enters into it, so a pause at any point is harmless. A load that ends, by any way, counts as having no caller. A profile change asks once it holds the lease, and is then finished.
Changes with no version ask before each attempt, and every change asks on arrival.

Jetty sees a close only once it has read up to it, and a load's rows start long before that. So `Caller` asks the kernel, with `poll` for `POLLRDHUP`, which also works under TLS.
Asking before each attempt, as first suggested, would not have done: the read can be answered after the close, and after the later write.

I had guessed that a close waits behind unsent rows only in a load of over 60,000. A third tester closed one of 20,000 at once, and its first rows lifted later bars while the agent was still parsing its way to the close.
On a slow link, 1,500 rows did.
So a load with a stated length of up to 16 MiB now begins only once it is all there. Any other reads up to 16 MiB ahead, also while it is stalled, which only narrows the case.
Holding a chunked load back too would turn a paced import into bursts.

**Our own commands** send chunked loads, so an interrupted `hss import` left its close behind its rows. Their loads now go over a socket with `SO_LINGER` 0, whose close is a reset that overtakes them, also after a kill.
The JDK's HTTP clients cannot set that, so the commands use Apache HttpClient ([how that came about](loads-ignore-the-proxy.md)). Sending parts of 16 MiB with a length lost on paper: each part would drain the pipeline, and a paced import would come in bursts.
On real processes, an import that was killed before a paused agent had left 3.9 MB unsent in its socket, and now leaves no such socket. Over loopback neither lifted a bar: only the test, whose agent has filled its read-ahead, shows that.
My first version read nothing until its last row, so an independent tester of data got "Broken pipe" in place of a stopping agent's 503. It now reads while it sends.
`AdminClientTest.anAnswerInTheMiddleOfALoadIsReadAtOnce` failed without that.

**What remains.** An agent that gets no close cannot tell a caller that has given up from one that waits, and must serve the second. That is so behind a proxy that keeps its connection, or a cut network.
It is also so while another client's plain close waits behind the rows of a chunked or larger load. Three ways were weighed, and none was built.

- Holding every load until its end needs room for 40 million rows with their keys, and a stream that stays open for hours would store nothing.
- An interim answer would draw a reset, but one is needed between each read and its write, and Python's `http.client` takes a 102 for the final answer.
- Reading further ahead only narrows the case: on a slow link, rows still arrive after the close.

**Cost.** One system call for each request, each bulk row and each write that reads. Up to 16 MiB of heap for each load. A caller that half-closes its connection after the request gets 503. The commands' loads take one more round trip.

**Test.** `AbandonedWritesTest`, whose cases failed without the fix, as did `ourOwnLoadThatIsClosedWithRowsUnsentLiftsNoLaterBar` without the reset. `CommandConnectionTest` has loads over TLS. Its `aWriteThatAProxyKeepsOpenLiftsNoLaterBar` and `aChunkedLoadThatIsClosedWithRowsUnsentLiftsNoLaterBar` are expected to fail.

**The client that resets** was at first our own. An independent tester found that it held a load's whole answer, which ran a heap of 128 MB out
at 500,000 refused rows. It now reads the answer as that arrives (`AdminClientTest.aLoadsAnswerIsReadAsItArrives`).
