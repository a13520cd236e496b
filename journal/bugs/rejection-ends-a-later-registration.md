# A rejected DSR ended the registration that came after it

**Found by.** The simulator, at seed 8506. It has not been shown on real processes.

**How it showed.** An MME rejected a DSR. It registered the phone again 25 ms later, and got success. Then it got a CLR, and an SRR said that the phone was absent.

**Cause.** A rejected update gives way to a cancel. Answers are gathered before they go to the log, and a ULR by the copy's own connection does not wait for them. So the rejection was applied after the new ULR.
The third unanswered copy of an update had the same fault.

**Fix.** A ULR marks the live copy that its ULA follows. The rejection of such a copy, or its silence, counts for nothing, and the update is sent again.

**Not chosen.** Dropping the update at the ULR, since its ULA has all the data. That ULA can be lost, and the change with it.

**Cost.** One more IDR, and DSR. An MME that rejects those too still gets the cancel.

**Test.** `UpdatesTest.aCopyCountsOnlyAgainstTheRegistrationThatItWasSentTo`. `NoticeTrapsTest.aRejectedUpdateEndsNoLaterRegistration`, with the planted bug `rejection-ends-later-registration`.
`RandomRunTest` still replays the seed, but since a change of the schedule that passes without the fix too.
