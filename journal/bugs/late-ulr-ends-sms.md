# A late ULR of the registered MME ended its registration for SMS

**Found by** an independent tester of peers, on real processes.

**How it showed.** An MME's ULR without SMS was lost. Its next one registered for SMS. Then a failover retransmitted the first, and SRRs said absent, with no word to the MME.

**Cause.** A retransmission of unknown age yielded only to another MME's registration. One from the same MME was thought to change nothing.

**Fix.** It also yields if it would begin or end the registration for SMS, and gets 3002.

**Cost.** A failover's ULR that is in truth the newer one gets 3002 too, if it changes that within 70 s. `oneIdCounter` narrows this as it does for moves.

A reading suggested that the rule also refuses a ULR that an agent's pause has held up. It does so only if the phone was registered after that ULR can have been sent, [as for any update](agent-pause-refuses-updates.md).

**Test.** `LateUlrTest`, and a story in `MessageWaitingTrapsTest` with the planted bug `late-ulr-ends-sms`. `ShortAbsenceTest.aPauseOfAnAgentCostsNoUlrThatRegistersForSms` covers that reading.
`UnknowableOrderTest.andToARecentRemovalFromSms` shows the cost.
