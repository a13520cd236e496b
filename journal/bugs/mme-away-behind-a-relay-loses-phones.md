# An MME that was away behind a relay lost its phones to a harmless change

**Found by** an independent tester of provisioning, on real processes. It came with the fix in `update-is-given-up.md`.

**How it showed.** A relay lost its MME and answered 3002. A profile's rate was changed. Within a minute every registration had ended, and the MME returned to CLRs.

**Cause.** A relay's answer does not end a copy, so the copy timed out, and that counted as the MME's silence.

**Fix.** The agent reports a relay's 3002 or 3003 to an update as `UNDELIVERED`. The log marks the copy, which stays live until it is quiet, and then does not count.
Ending it at once would be wrong: the relay may have passed it on (RFC 6733 5.5.4).

**Cost.** One more outcome on links and in the log, within version 6. If a relay answers 3002 for an MME that is connected but ignores IDRs, the update is repeated and never gives way to a cancel.

**Test.** `UpdatesTest.soDoesOneToWhichItsRelayHasNoWay` and `BehindRelaysTest.theNodeHearsThatARelayHasNoWayForAnUpdate`. Each failed with its half of the fix taken out.

**Found again** by an independent tester of peers, with a stock freeDiameter. That relay gives a request for an absent host to another MME of the realm, which answers 5001, and only 3002 and 3003 had been excused.
Now no answer of another host counts as the MME's silence. `BehindRelaysTest` had expected no report for such answers, and now expects this one.

**That went too far**, as an independent tester of notices showed. Behind a proxy that refuses IDRs in its own name, a bar never gave way to a CLR. So a bar, and a copy that another host rejects for good, count as silence again.
`BehindRelaysTest.butABarOrAnUpdateThatAProxyFiltersOutCountsAsUnanswered` covers both.
