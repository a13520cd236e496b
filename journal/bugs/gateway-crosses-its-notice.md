# An MME and the HSS keep different PDN gateways

**Found by** a tester, which was a model, on real processes.

**How it showed.** An MME's NOR crossed the IDR with the AAA server's gateway. In 17 of 20 races with no fault, the MME ended with the server's gateway, and the HSS with the MME's.

**Cause.** A node was never told the gateway that it had reported itself.

**Fix.** From level 10 it is told, if its report replaces a gateway within 12 s of the last report or accepted notice, or while a notice is owed. That holds for an AAA server too.

**Rejected.** Confirming every such report would cost an IDR for most attaches.

**Wrong guess.** At first only reports counted. The IDR of another change then still crossed a NOR, if its answer was stored before that.

**Test.** `ServingNodesTest.aNodeHearsOfItsOwnGatewayIfANoticeOfTheFormerMayHaveCrossedItsReport` and `andAlsoIfThatNoticeWasForAnotherChange`.
