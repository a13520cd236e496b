# A site that was alone refuses for a moment after its links return (open)

**Found by.** The full audit, in `moving_split`.

**How it showed.** Site c refused 16 SRRs in the first 0.15 s of the mark in which its links were back. It served all later ones.

**Cause.** A replica that reaches no owner refuses at once, and needs a few round trips to find that it reaches one again. The promise allows a second. The audit gives that second after a repair, but not where one split follows another with none.

**Not tried.** A lone site could hold each request for 0.2 s in case its links return. That would delay every refusal, and so every MME's move to another site, for all of a split.
Giving the second in the audit would widen an excuse, and was not done.

**Test.** `ReturningSiteTest.itServesAnSrrAtOnce`, expected to fail. `itServesAnSrrWithinASecond` holds the promise.

**State.** Open. We see no fix that is worth its cost.
