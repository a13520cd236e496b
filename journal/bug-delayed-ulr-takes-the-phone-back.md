# A ULR whose age is unknown takes a phone back, or is refused

**Found by.** Known from the documents. An independent tester and a reader of the code showed the first and third cases on real processes.

**How it showed.** A ULR that a relay held for 5 s took the phone back. By the rules, so does a retransmission that comes over 70 s after
the newer registration. And a failover's retransmission got 3002 for a phone that had registered elsewhere 10 s before its original.

**State.** All three are open. No new code was tried; [the earlier attempts](narrow-refusals.md#the-70-s) stand.

**Why it stays open.** A ULR carries no time of sending. A held one and a phone's true return can be the same bytes at the same moment, and
one must succeed while the other must not. For a retransmission whose original never arrived, the 70 s only choose between the two errors:
any longer refuses more failovers, and any shorter lets more old ULRs win. Only more evidence helps, and `oneIdCounter` uses the one kind
that a peer gives. Those ids could also show that some held ULRs are old, if the same MME has sent later requests by another way. That was
not built.

**Test.** `UnknowableOrderTest.aUlrThatARelayHeldDoesNotTakeThePhoneBack`, `aVeryLateRetransmissionDoesNotTakeThePhoneBack` and
`aFailoverReplacesARegistrationThatCameBeforeItsOriginal`, which are expected to fail.
