# A clock's jump sent the last alert ahead of a slow SRA

**Found by** the simulator, in one of 8,000 seeds. It was not run on real processes.

**How it shows.** An SRR stored its centre, and its answer was held up for 1.3 s. The phone attached meanwhile, and both ALRs came before that answer. The centre then waited for an alert that it had already had.

**Cause.** The second ALR waits 12 s, so that it follows any SRA. The owner's clock jumped by 27 s, and it came after 0.4 s.

**Fix.** The rest between an accepted ALR and the last one now counts at most a quarter of a second for each tick, so a jump does not shorten it.

**Cost.** A pause looks the same as a jump, so a replica's last ALRs come later by as long as it was paused. The other replicas still send them.

**What that left open.** If no ALR had been accepted by the time of the jump, the log took the next copy for the last, since its 12 s seemed to be over.

**Second fix, at level 7.** A copy can be the last only if an earlier one was accepted. The rest after that acceptance is the one that counts no jump. This takes one bit in the notice's row, and no field in any entry.
An alert that first reaches its centre late, as after an outage, is now sent twice too. An alert that is made to rest 12 s before its first copy has had that rest, and is sent once.

**Tried, and undone.** Leaving jumps out of the log's own 12 s, on which every copy's finality rests, also passed the first story. But it leaves pauses out too. With a cancel lost and all nodes paused for 10 s,
a returning phone was still refused after 16 s, where it is now served. That would pay for a broken clock with refusals after an ordinary fault. A second horizon for alerts alone would need a new field in every entry, and was not built.

**Test.** `MessageWaitingTrapsTest.alsoIfTheOwnersClockJumps` was expected to fail, and now passes. So does `alsoIfBothHappen`, which catches the planted bug `one-late-alert-is-enough`. `RandomRunTest` still replays the seed, 7422, which a change of the schedule has made pass before the fix.
