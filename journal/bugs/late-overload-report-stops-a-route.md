# A late overload report stopped a route

**Found by.** An independent tester of clients, a model.

**How it showed.** A report of 100% came behind the one that had ended it, and every request then got 3004.

**Cause.** With no report in force, any sequence number counted as new.

**Fix.** The last number is kept for 11 s, which no answer outlasts.

**Test.** `ApplicationRoutesTest.aReportThatItsEndHasOvertakenChangesNothing`.

**Cost.** A server that restarts with lower numbers is not heeded for up to 11 s.
