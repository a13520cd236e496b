# An emergency session's gateway gets success, and is not stored

**Found by** a model that read the manual, which admitted it.

**How it showed.** A NOR, a SAR or an SMF's registration for an emergency session succeeded, and the other side never heard of its gateway. Such a call could not move between LTE, Wi-Fi and 5G.

**Cause.** Gateways were stored by APN, and this one belongs to none.

**Fix.** From level 10 it is stored as the gateway without an APN, under the same rules. It goes out as Emergency-Info (TS 29.272 7.3.210) and `emergencyInfo`. Before finalizing it is dropped as before, since a refusal could end the call.

**Wrong guess.** I first had an SMF's report wait until it was stored, as others do. A second tester showed that the session then hung for 9.6 s at a lone site, and got 404 for an unknown SIM.
No emergency call may fail for the sake of a later move. So it gets one attempt and always 201, whose body has `pgwFqdn` only if that was stored.

**Test.** `UecmTest.anEmergencySessionNeverFailsAndItsAnswerShowsOnlyAStoredGateway`, `FeaturesTest.anEmergencyGatewayIsStoredAndHandedToTheNextMme` and `SwxTest.anEmergencyCallLeavesTheGatewayOfItsApnAlone`.
