# Real cores misread three legal answers

**Found by** a tester, which was a model, in real cores' source, and then with imitations of them on real processes.

**How it showed.** free5GC's AMF took a refused vector abroad for congestion, so the phone stayed on that network. Its SMF and SD-Core's refused a session whose DNN the wildcard allows, or that is in capitals. Its SMF up to 1.4.5 read every rate as 0.

**Cause.** The vector's refusal had Nudm_UECM's cause. `sm-data` had the stored name as its key. Rates were in `bps`.

**Fix.** The cause is SERVING_NETWORK_NOT_AUTHORIZED, the key is the DNN as it was asked for, and a rate has the largest unit that is exact.

**Cost.** Old versions of Open5GS multiply by 1,024 for each unit, and so read 200 Mbps as 5% more. That SMF of free5GC still misreads a rate whose number stays above 32,767.

**Test.** `UeauTest.aPhoneThatMayNotRoamIsSentToAnotherNetwork` and `SdmTest.theWildcardAnswersUnderTheDnnThatWasAskedFor`.
