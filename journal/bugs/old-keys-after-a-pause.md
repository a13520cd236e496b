# A site that had been paused gave a vector of replaced keys

**Found by.** A reader of the code who had not written it.

**How it showed.** A SIM was swapped while site c was stopped by SIGSTOP. On resuming, with sound links, c answered from the old keys.

**Cause.** An AIR never asked how current its copy was. The change did not wait for a site that had been silent for 0.4 s, and counted one that had only stored the entry.

**Fix.** A lease of 0.64 s, in `KeyWatch`. A write that has keys, and a deletion, are answered once all three sites have applied them, or after a lease. A replica that was
current within a lease serves at once. Otherwise the AIR goes to a better site, or waits if the replica has just started, resumed or regained a link. If nobody
answers within a lease, it is served, since a lone site must authenticate. A replica that has run all along never waits, so a takeover holds up no AIR.

**What failed.** Sending AIRs on at first kept a lane on a slow disk from opening, so it could not serve in a later split. An existing test caught that.
The first test of a pause passed without the fix, since the simulated backlog arrived before the AIR. It now delays the backlog by 0.15 s.

**Cost.** While a site is away, each deletion and each write with keys to an IMSI that has been written before takes 0.64 s longer. One that commits too late to wait
that out gets 503. A lone site holds AIRs for its first 0.64 s. Idle replicas probe five times a second, not twice. Throughput was not measured.

Two relatives were [found later](old-keys-after-a-restart.md).

**Test.** `SimSwapTrapsTest`.
