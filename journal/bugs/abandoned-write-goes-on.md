# A write whose caller gave up could undo a later one

**Fixed,** from level 7 on also where no close reaches the agent.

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

**Where no close arrives.** An agent that gets no close cannot tell a caller that has given up from one that waits, and must serve the second. That is so behind a proxy that keeps its connection, or a cut network.
It is also so while another client's plain close waits behind the rows of a chunked or larger load. Three ways were weighed, and none was built.

- Holding every load until its end needs room for 40 million rows with their keys, and a stream that stays open for hours would store nothing.
- An interim answer would draw a reset, but one is needed between each read and its write, and Python's `http.client` takes a 102 for the final answer.
- Reading further ahead only narrows the case: on a slow link, rows still arrive after the close.

So a write now follows the ULR's rule for stragglers: once it is over 0.5 s old, it yields to every write of its subscriber that was committed since it arrived.

- `LastWrites` keeps the index of each row's last put or deletion. The version could not serve, since a late write has never read the version that it arrived at.
- A write's age is judged when its version has been read. From there on the version protects it, so a prompt write costs no further call. A late one asks its partition for the index at its arrival (`DateWrite`), and its entry carries that.
- A load asks every partition as it begins, since a replica can date only the last 73 s. If the answer comes within 0.5 s it is the present index. A replica's marks can be 60 ms apart, and a load that followed another at once would have yielded to that one's last rows.
- A load's own rows are known by a random number of 20 bits, which the row keeps beside the index. Keeping the IMSIs at the agent would have taken 320 MB for 40 million rows. Two loads share a number once in a million times.
- A write that would change nothing does not yield. Otherwise an import that repeats its load at another agent would fail on the rows that its first try had left under way.
- A row that yields is an error of that row. A 503 for the load would make our own commands send it all again, and lift the very bar.
- Racing writes would all be refused after half a second. So a single write that learns in time that the version has moved counts as arriving anew. My first version renewed it at every prompt read, which also kept a write young while it was merely refused as busy.

**Runs of races.** That renewal let an abandoned write that kept losing undo a later one, and still refused a loser on slow links. From level 8 on, writes [take turns](../writes-take-turns.md) in its place, and so do changes of the catalogue.
The first two cases of `RacingWritesTest` were expected failures until then.

**What remains.** A delay before the agent, and a caller that gives up unseen within half a second.

**Cost of the rule.** 8 bytes a subscriber, in a table that no AIR, ULR or SRR reads: 320 MB a site for 40 million. 12 bytes in the entry of a put or a deletion. One read for each partition at the start of a load.
At first the table counted as whole pages of 64 KiB, as the others do. The least log that a shard keeps is a sixteenth of that count, so a tiny partition overran its disk in `FullDiskTest`.

**Cost of the close.** One system call for each request, each bulk row and each write that reads. Up to 16 MiB of heap for each load. A caller that half-closes its connection after the request gets 503. The commands' loads take one more round trip.

**Test.** `AbandonedWritesTest`, whose cases failed without the fix, as did `ourOwnLoadThatIsClosedWithRowsUnsentLiftsNoLaterBar` without the reset. `CommandConnectionTest` has loads over TLS. `aWriteThatAProxyKeepsOpenLiftsNoLaterBar` and `aChunkedLoadThatIsClosedWithRowsUnsentLiftsNoLaterBar` failed without the rule.
`LateWritesTest` and `WriterTest` have its parts. The simulator's model has the step `LatePut`, and catches `late-write-undoes-a-later-one` and `deletion-keeps-no-index` within 50 seeds.

**The client that resets** was at first our own. An independent tester found that it held a load's whole answer, which ran a heap of 128 MB out
at 500,000 refused rows. It now reads the answer as that arrives (`AdminClientTest.aLoadsAnswerIsReadAsItArrives`).
