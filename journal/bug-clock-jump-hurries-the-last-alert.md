# A clock's jump sent the last alert ahead of a slow SRA (open)

**Found by** the simulator, in one of 8,000 seeds. It was not run on real processes.

**How it shows.** An SRR stored its centre, and its answer was held up for 1.3 s. The phone attached meanwhile, and both ALRs came before that answer. The centre then waited for an alert that it had already had.

**Cause.** The second ALR waits 12 s, so that it follows any SRA. The owner's clock jumped by 27 s, and it came after 0.4 s.

**State.** Not tried. The promises assume that monotonic clocks keep one rate, and every wait for a message of unknown fate rests on that.

**Test.** `MessageWaitingTrapsTest.alsoIfTheOwnersClockJumps` is expected to fail, and the story before it is its control. `RandomRunTest` still replays the seed, 7422, which a change of the schedule has made pass with the bug still there.
