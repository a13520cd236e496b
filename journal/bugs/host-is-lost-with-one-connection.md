# A gateway behind a relay is lost with the site that heard it

**Found by** a tester, which was a model, on real processes.

**How it showed.** The relay was connected at two sites. After the death of the one by which the gateway had spoken, all 10 RARs in 30 s got 3002.

**Cause.** A host was remembered only with the connection that had carried it.

**Fix.** The agents already tell each other which relay has carried a nameless host. They now do so for every host of a relayed application. If no connection leads to a host, that relay gets one attempt, if its entry still covers the host.

**Test.** `ApplicationRoutesTest.aHostIsSoughtByAnotherConnectionOfTheRelayThatCarriedIt`.
