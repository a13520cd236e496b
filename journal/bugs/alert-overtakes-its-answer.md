# An alert overtook the answer that told the centre to wait

**Found by.** An independent tester of cancels and SMS routing.

**How it showed.** A centre had connections to two sites. With one link cut, the only ALR came before the SRA for 22 of 146 phones.

**Cause.** The alert left by the ULR's site and the SRA by the centre's, and the first ALA ended the debt.

**Fix.** As for a cancel that may overtake a ULA, no copy is final until its entry is quiet. Sparing the centres that were stored long ago
is unsound: an SRR that finds its centre stored writes nothing, and its answer can be overtaken too.

**Cost.** Every alert is sent twice, 12 s apart.

**Test.** `MessageWaitingTest.anAlertIsOwedUntilNoAnswerCanBeBehindIt`, and the planted bug `first-alert-is-final`. The simulator's centre
no longer counts an alert that came before the answer.
