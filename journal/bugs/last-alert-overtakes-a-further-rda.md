# The last alert overtook the answer to a further report

**Found by** an independent tester of the core, a model, on real processes.

**How it showed.** For 9 and 10 of 200 phones, the last ALR came just before the RDA of a second report. The centre went on waiting.

**Cause.** That report relied on a repeat that was already due, and final.

**Fix.** From level 8 on, no copy is final until that report's entry is quiet.

**Cost.** One more alert.

**Test.** `MessageWaitingTest.theLastAlertFollowsTheAnswerToAFurtherReport` failed without the fix.
