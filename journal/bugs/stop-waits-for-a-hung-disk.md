# A node with a hung disk takes 20 s to stop

**Found by** a tester, which was a model, on real processes of 0.9.0.

**How it showed.** SIGTERM ended the node after 20.5 s, in 2 of 2 runs, where the manual said 10 s. With a sound disk it took 0.8 s.

**Cause.** `Farewell.tick` ended with a wait for a flush, which had no limit. Only `Threads.stop` ended it, after the 20 s that leave room for hand-overs to standbys.

**Fix.** A shard gives up its last flush 4.5 s after it began to give up ownership, and logs that. The same case then took 5.7 s on real processes.

**Cost.** A disk that is merely that slow loses its last flush too, as in a kill. The 20 s remain the limit of a stop that first hands over to standbys, which may take 15 s, and the manual now says so.

**Test.** `HungStopTest` failed in all twelve tellings before.
