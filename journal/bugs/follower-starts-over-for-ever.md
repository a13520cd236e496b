# With a short retained log, a follower was sent the whole state again and again

**Found by** the simulator, once Cx's traffic again ran on through the wait for recoveries. Four of 900 seeds failed. That traffic had been [stopped early](../cx.md#what-the-simulator-found) for the same reason.

**How it showed.** A site never got its data back while requests kept coming.

**Cause.** An owner kept four times the retained entries for a follower that lags. Those seeds retain so few that more commit while the state travels. So the follower was too far behind as soon as it had the state.

**Fix.** A follower that is in touch may always lag by four windows. One can commit in each round trip, and even a small state takes several.
We first allowed one window, and two of 7,549 later seeds failed in the same way.
Real processes retain four windows and allow sixteen, so nothing changes for them.

**What remains.** A transfer still starts over if 65,536 entries of its partition commit meanwhile. At three times the peak we estimate that at over 40 s, and a transfer at a few seconds.
We rejected doubling the allowance after each such transfer: on a link that cannot carry the load, every partition would keep a long log, and the owner would run out of memory.

**Test.** `TransferTest.oneStateIsEnoughThoughMoreCommitsMeanwhileThanIsKeptForAnAbsentFollower` failed without the fix, and the four seeds pass with it.
