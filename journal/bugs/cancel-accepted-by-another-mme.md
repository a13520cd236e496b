# Another host's success ended a cancel

**Found by.** A reading of the code by someone who did not write it.

**How it showed.** A relay that could not reach an MME routed its CLR by realm. Another MME answered 2001, and the first was never
cancelled.

**Cause.** The sender of an answer was checked only for errors. `hss reset` did not check it at all.

**Fix.** `PeerLink.isWordOf` checks every answer to a CLR, IDR, DSR, ALR or RSR. Another host's answer ends nothing, is logged, and counts
as the relay's failure.

**Cost.** A relay that answers in its own name for the hosts behind it never ends their notices, until `hss forget`. No exemption was made:
it cannot be told from a relay that delivered nothing.

**Test.** `BehindRelaysTest.noNoticeEndsByTheWordOfAnotherHost`, `BehindRelaysTest.aResetIsNotConfirmedByAnotherHost`.
