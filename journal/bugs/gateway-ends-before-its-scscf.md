# A phone keeps its S-CSCF, and loses its IP-SM-GW

**Found by** a tester, which was a model.

**How it showed.** A profile lost its IMS service, and got it back within seconds. Some phones stayed registered, but their texts went to their MME.

**Cause.** Gateways and S-CSCFs each have a sweep. The first dropped a gateway without a word, and the second came by only when nothing was left to tell.

**Fix.** From level 10 the gateways' sweep reviews that phone's S-CSCF in the same step, as the SMSFs' does its AMF. The phone registers again, and its gateway with it.

**Test.** `ServingNodesTest.alsoIfTheEditTakesTheImsServiceAwayAndIsUndone`.
