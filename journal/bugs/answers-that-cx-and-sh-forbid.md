# Answers that TS 29.228 and TS 29.328 forbid

**Found by** three independent testers, models, on real processes.

**How it showed.** Each clause was read again for the fix.

| Case | Was | Is |
|---|---|---|
| An LIR after only a MAR, with no service for unregistered users (6.1.4.1) | The S-CSCF | 5003 |
| A UAR of a subscriber without a number (6.1.1.1) | A first registration | 5003 |
| An API write after the Expiry-Time (6.1.3.1) | A PNR | None |
| The PNR of a deletion (6.1.2.1) | SequenceNumber 0 | The deletion's, from level 8 on |
| Missing data with Notif-Eff (6.1.1.1) | Left out | An empty element |
| A start tag with `xmlns:p = "u"`, or with `>` in a value; an Extension in RepositoryData | 5100 | 2001 |

**Cause.** The rules lacked these cases, and the start tag was searched as plain text.

**Fix.** As in the table. The agent that sends a PNR now judges the Expiry-Time, so no kind of write can miss it.

**Cost.** The checkers demand the S-CSCF after a MAR, so their LIRs are now originating ones.

**Test.** Two new cases each of `CxTest`, `ShTest` and `UpdateDataTest` failed without the fixes.
