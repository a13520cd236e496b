# An overload keeps longer queues than it did (open)

**Found by.** A reader of the history of the fault tests.

**How it showed.** When the gates of `gates.md` came, `OverloadTest` let a node's queue be 600 calls in place of 150, and lost the test that a backlog of 50 ms in our own sockets sheds AIRs.

**Cause.** The gates do that on purpose. They let 1,250 calls be in flight and shed only a lasting backlog, because the controller before them refused requests after every short stall.

**State.** Not tried. Shedding on 50 ms of backlog contradicts the promise that a short stall costs no request, so one of the two must give way. No answer is wrong, and the cost is waiting time in an overload.

**Tests.** `OverloadTest.ulrsThatCrossManyQueuesLeaveTheNodesQueueShort` and `aBacklogInOurOwnSocketsShedsAirsFirst`, both expected to fail. The rest of each former test runs beside them.
