# An RTR was given up, and its user stayed registered

**Found by** an independent tester of Cx and Sh, a model, on real processes.

**How it showed.** An S-CSCF was away behind a relay for 75 s. None of three RTRs, for a bar, new keys and a deletion, reached it afterwards. The same held for PPRs, and for an S-CSCF that hung.

**Cause.** Three silences ended the debt, and a relay's 3002 counted as one.

**Fix.** From level 8 on, [no silence ends a debt](../ignored-notices.md). A relay's answer is no silence, unless the S-CSCF itself asks for the user meanwhile. Without that exception, a relay that times out in front of Kamailio would lock the phone out for good.

**Cost.** Notices that Kamailio ignores stay owed.

**Test.** Three cases each of `ScscfNoticesTest` and `ImsTrapsTest`, such as `aRelaysAnswerIsNoSilence` and `aBarReachesAnScscfThatWasDeafForMinutes`, failed without the fix. One replaces `anRtrThatIsNeverAnsweredIsGivenUp`, which demanded the bug.
