# A rollback inside a route with longer bounds dropped nothing

**Found by** an independent tester of the operator's procedures, a model, on real processes.

**How it showed.** With routes written as whole IMSIs, the last step of a rollback for a prefix inside one exited 0, and left the registrations.

**Cause.** Ranges were compared by their ends, and a shorter end is in no range.

**Fix.** The shorter one's start is padded with zeros.

**Test.** `UnlocatedTest.aPrefixOverlapsARouteAroundItThatHasMoreDigits` failed without the fix.
