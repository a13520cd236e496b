# Withdrawing roaming ends no registration on Wi-Fi

**Found by** a model that read the manual.

**How it showed.** The manual admitted it.

**Cause.** Only a MAR names the visited network, and a MAR writes nothing.

**Fix.** From level 10 the loss of roaming ends the registration with an RTR. The phone's next MAR is then judged.

**Cost.** A phone at home loses its session on Wi-Fi once too. Storing the network would make every MAR a write, which a site that is cut off must refuse.
Storing it only for a MAR from abroad has the same flaw. A registered phone can authenticate again from abroad with no SAR, and a lone site must serve that. The two other sites, which withdraw roaming, cannot tell this from a phone that has stayed at home. So they must end both sessions or neither.

**Test.** `ServingNodesTest.theLossOfRoamingEndsARegistrationOnWifiAndItsGrantDoesNot`.
