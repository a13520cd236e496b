# An emergency session's gateway gets success, and is not stored

**Found by** a model that read the manual, which admitted it.

**How it showed.** A NOR, a SAR or an SMF's registration for an emergency session succeeded, and the other side never heard of its gateway. Such a call could not move between LTE, Wi-Fi and 5G.

**Cause.** Gateways were stored by APN, and this one belongs to none.

**Fix.** From level 10 it is stored as the gateway without an APN, under the same rules. It goes out as Emergency-Info (TS 29.272 7.3.210) and `emergencyInfo`. Before finalizing it is dropped as before, since a refusal could end the call.

**Test.** `FeaturesTest.anEmergencyGatewayIsStoredAndHandedToTheNextMme` and `SwxTest.anEmergencyCallLeavesTheGatewayOfItsApnAlone`.
