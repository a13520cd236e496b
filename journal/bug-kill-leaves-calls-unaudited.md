# A killed process leaves the calls under way out of the audit log

**Open.** No fix was tried.

**Found by.** A model, while it [fixed the same for an orderly stop](bug-stop-drops-api-calls.md).

**How it shows.** The nodes store a change while `audit.log` has no line for it. A kill at that moment leaves it out for good, and the caller gets no answer.

**Cause.** A line has the call's status, so it is written when the call ends. A fix would write another before each change is sent, which changes the file's format for those who read it.

**Test.** `WritesTest.aChangeIsInTheAuditLogByTheTimeThatItIsStored`, expected to fail. It kills nothing: it looks at the file as the node stores the change.
