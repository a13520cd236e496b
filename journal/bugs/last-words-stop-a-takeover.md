# A dead owner's late messages stopped its takeover

**Found by** an existing simulator test, when one more message between agents and nodes moved its random moments.

**How it showed.** With 1% loss, a site's death held ULRs for over a second in 7 of 600 tellings. No answer was wrong.

**Cause.** A follower that hears its owner after their link has faded takes it for alive behind the third site. It believed that until the link came back. In the telling that was traced,
the owner's last entries arrived 110 ms after its death. So the quick takeover never began, and the election had to cross the lossy link several times.

**Fix.** Such a word counts for two heartbeats. An owner that lives sends one each heartbeat, and the other follower must have lost it too.

**Measured.** None of the 600 tellings fails now.

**Test.** `TakeoverTest.aDeathOnLossyLinksFailsNoRequestAtTheOtherSites` failed in its eleventh telling.
