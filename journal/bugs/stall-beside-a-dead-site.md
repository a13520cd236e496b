# With a site dead, a stall of 0.4 s stopped registration for seconds

**Found by** the audit, and traced on real processes by an independent tester who checked a record of requests.

**How it showed.** With c dead, the link between a and b stalled for 0.4 s. Every owner stepped down, and registrations took 1.2 to 4.4 s.

**Cause.** An owner that had lost its quorum waited 0.4 s and its turn before it stood again, although it had no owner's silence to wait for. And two replicas that asked for pre-votes together granted each other, both stood, and split the vote, often several times.

**Fix.** Such an owner asks for pre-votes at once. A replica that is asking gives way, for that round alone, to one with a better log or an earlier place in line. It does not put its next round off: a site that can send and not hear would then stop all elections.

**Cost.** None that we know. The owners still step down, so an SRR can get 3004 during the stall.

**Test.** `StallTest`. Seven of its eight cases failed before the fix.
