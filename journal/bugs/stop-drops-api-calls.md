# SIGTERM dropped API calls, and left stored changes out of the audit log

**Found by** two independent testers, of recorded histories and of provisioning, on real processes.

**How it showed.** Calls under way were closed unanswered, though stored. After a stop in a bulk load, hundreds of barred subscribers were in no audit log.

**Cause.** The server closed its connections, the log and the reactor at once, while the nodes went on to commit.

**Fix.** `Drain`. The port closes as the stop begins, and requests get 3 s. Then the client refuses new calls, so that every request and row ends within one call's time, and is logged. A request
that is open even then is logged with 503 as the log closes.

**What remains.** A process that is killed leaves out the outcome of the calls that were under way. Each change has since got a line with status 102 before it is sent, so the change itself is in the log.

**Cost.** A stop takes about a second longer if an idle admin connection is open, and up to about 5 s under a load.

**Test.** `WritesTest.aStopAnswersAndLogsTheWritesUnderWay`.
