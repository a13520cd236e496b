# An SMF's gateway gets 201, and is not stored

**Found by** a tester, which was a model, on real processes.

**How it showed.** A phone opened two sessions, and one SMF's registration was 0.3 s late. It got 201, but the ULA named the previous session's gateway, 5 times of 5.

**Cause.** A subscriber had one index for the last report of any APN, so the late report yielded to the other session's. The UDM then passed every refusal off as a success.

**Fix.** From level 10 each gateway has the index of its own last report. An SMF whose report really may be the older one gets no answer, as an AMF does.

**Cost.** Eight bytes for each stored gateway.

**Test.** `ServingNodesTest.aLateReportOfAPdnGatewayYieldsOnlyToOneForItsOwnApn`.
