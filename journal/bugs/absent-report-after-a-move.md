# A report of a failed text hid a phone that had moved

**Found by.** A reader of the code who had not written it.

**How it showed.** A text was routed to one MME, the phone moved, and the centre then reported it absent. Every later SRR said absent, and
no alert came.

**Cause.** The report set MNRF. Only an MME that has seen a text fail sends a NOR, and the new one had seen none.

**Fix.** An RDR names neither the MME nor the time, so within 70 s of a ULR or a NOR it is doubted. It sets no flag, and the centre is put
on the list and alerted. Its next try reaches the new MME, which sends a NOR if that fails too. A further doubted report is followed by an
alert after 12 s. A full memory is doubted only after a NOR has reported room. The row has no spare bit, so the mark takes the place of the
reason for an absence, which is unused while MNRF is clear.

**What is left.** A report that takes over 70 s is believed.

**Cost.** A phone that vanishes within 70 s of an attach is paged about every 12 s for the rest of that time, and SRRs name its MME until a
later report. The audit's stories are shorter than that, so they no longer see a report set MNRF.

**Wrong guesses.** An independent tester broke two. A subscriber's first ULR cast no doubt, as if no text could be older than it, but a
number is older than its new SIM. And only a centre's first report brought an alert, though a second text may have failed as well.

**Test.** `MessageWaitingTest`, the simulator's model and the audit's stories, and the planted bug `outdated-report-is-believed`.
