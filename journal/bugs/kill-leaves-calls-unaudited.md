# A killed process left the calls under way out of the audit log

**Found by** a model, while it [fixed the same for an orderly stop](stop-drops-api-calls.md).

**How it showed.** The nodes stored a change while `audit.log` had no line for it. A kill at that moment left it out for good, and the caller got no answer.

**Cause.** A line has the call's status, so it was written when the call ended.

**Fix.** A line with status 102 is written when a request begins, so no route can forget it, and another with the new values before they are sent. An id joins the lines of one request.
102 is neither a success nor an error, so a reader that selects either sees the lines that it saw before.

A second file of open calls, copied into the log at the next start, would have kept one line for each request. It needs compaction, and says nothing if the agent is never started again.

**Cost.** A PUT has three lines in place of one, and a changed bulk row two. The file is still not synced, so a power cut can take its last lines.

**Test.** `WritesTest.aChangeIsInTheAuditLogByTheTimeThatItIsStored` looks at the file as the node stores the change. Its PATCH failed before the fix.
