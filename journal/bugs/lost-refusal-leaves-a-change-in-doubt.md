# A lost refusal left a change in doubt for its whole call

**Fixed.** No answer was wrong.

**Found by** the simulator, when an unrelated change moved the moments of `CardTrapsTest`.

**How it showed.** Just after a split, a follower forwarded a change four times, heard nothing of it, and ended it as unknown after 1.5 s.

**Cause.** The owner ignored every repeat of a forward that it had seen, also one that it had declined. If that refusal did not arrive, no other came.

**Fix.** The owner remembers which forwards it has declined, and declines their repeats. It never orders one of them, since the follower may already have said that nothing happened.

**Cost.** 1 KiB at the owner for each follower.

**Test.** `ReplicaTest.soIsTheRefusalOfOne`.
