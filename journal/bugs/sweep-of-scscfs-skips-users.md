# The sweep after an edit of a service skipped registered users

**Found by** an independent tester of Cx and Sh, a model, on real processes.

**How it showed.** After two edits, while newer subscribers sent their first MAR, up to 351 of 6,400 users never got a PPR.

**Cause.** The sweep counted the rows as it began, and went round a table that had grown since.

**Fix.** From level 8 on, a sweep begins at the first row. An edit in its middle has it go on to the end, and then once over all rows.

**Test.** `ScscfNoticesTest.aSweepSkipsNobodyWhileTheTableGrows` failed without the fix.
