# An overload keeps longer queues than it did

**Found by.** A reader of the history of the fault tests.

**How it showed.** When the gates of `gates.md` came, `OverloadTest` let a node's queue be 600 calls in place of 150, and lost the test that a backlog of 50 ms in our own sockets sheds AIRs.

**Cause.** The gates do that on purpose. They let 1,250 calls be in flight and shed only a lasting backlog, because the controller before them refused requests after every short stall.
No answer is wrong, and the cost is waiting time in an overload.

**What failed.** A fifth as many AIRs in flight while they are shed. The queue then met its bound, but AIRs starved: `everyClassGetsAShare` served 175 a second, and demands 500. It was undone.

**Not tried.** Shedding for a backlog in our own sockets. That test wants four in five AIRs refused at a fifth of the capacity, after 0.2 s of late reads. An agent reads as late after any short stall, which is promised to cost no request.

**The default places.** A second reader, a model, found that the same change gave the test's agent 4,000 places where it had the default 40,000. The gates take their sizes from that number, and not from the node's speed.
With the default, eight of the former tests fail on the model node, which serves 10,000 calls a second. Its queue holds 1,768 calls, and should hold under 250. Beside ULRs that cross many queues it serves 4,650 calls a second, and should serve 9,500.
With all three classes in overload it serves under 400 requests a second.

**Fix.** The gates to the nodes shrink together while even the quickest AIR queues there. The old controller also went by rate and delay, and shrank without end when load was not the cause.
So here each cut is on trial, the places grow back all the time, and a cut only makes requests wait. A backlog of AIRs also counts as full at 2 s of the nodes' measured work, which is what its memory holds for nodes of the usual speed.

Wrong guesses:

- **A period with no answer shows no delay.** With vectors that all took 0.4 s, the gaps that a cut left passed its trial. It was cut again and again, and AIRs were shed.
- **The backlog can shrink with the places.** A heavy sender's requests then filled it, and a light one lost 11.
- **The rate during a trial is the nodes'.** It is the cut's, and foretold an overload that was none.
- **2.5 s of work, the longest wait.** A backlog just under that was shed two seconds after its cause.

**On real processes**, on a machine with a load of 60 to 120, no gain was shown. A node pinned to one shared core, with 95,000 requests a second offered, had the fix on and off for 5 s in turn. It served 38,000 AIRs a second with it and 38,400 without,
and the places were seldom cut. In one earlier pair of runs at 57,000, only the build with the fix was overloaded; the share of the core was not controlled. A later run at that rate, on and off in turn, refused nothing. With one node interpreted, neither build failed an AIR. With all three, [both collapsed](crawling-nodes-collapse.md).

**Cost.** A delay that load does not cause holds requests up once, for about twice its length and 0.1 s. A burst of over 2 s of a slow node's work is shed after 1 s, though the node might have sped up, as a new process does.
While the places are cut, ULRs that wait for a slow disk have fewer too.

**Tests.** `OverloadTest.WithTheUsualPlaces` has the former tests with the default places, and eight of them failed without the fix. New ones there hold stalls, bursts, a crawling node and fixed delays to no refusal.

**State.** Fixed by [the window](../window.md), which replaced that fix. `ulrsThatCrossManyQueuesLeaveTheNodesQueueShort` passes.
The test of the sockets wanted AIRs refused at a fifth of the capacity. `aThreadThatIsShortOfTimeKeepsItsTurnsShortAndShedsAirsFirst` has its place, with a thread that really lacks time.
