# A routed ULR that was under way as its range moved left the replaced MME registered

**Found by** an independent tester of Diameter peers, on real processes. Another broke the first two fixes.

**How it showed.** Phones were registered here while their route stood, and moved by the old HSS as the route was taken out. For 6 of 200, every site went on naming the former MME, which got no CLR.

**Cause.** The old HSS's ULA was reported to the nodes only if the route still stood at its return. It was passed on in any case.

**Fix.** Such a ULA is not passed on. The MME gets 3002, and its next ULR is served here.

**What failed.** To spare a first migration those refusals, we first asked the owner, and passed the ULA on unless another MME was registered here. A [cancel that rests](rollback-cancels-a-quick-return.md)
then hit 4 of 200 phones, so we also looked at what was owed. Then a ULA that came after the range's Reset undid a bar, and left a phone without texts. Refusing all is less code than either attempt.

**Cost.** The ULRs that are at the old HSS during the reload fail once.

**Test.** `MigrationTest.aUlaThatOutlivesItsRouteIsNotPassedOn`, which failed without the fix. `aUlrThatOutlivesItsRouteIsServedHere` shows the cost, and is expected to fail.

**A fix of the cost, undone.** The agent served the same ULR here, with its original time of arrival. An independent tester of that fix, a model, had it beat a later ULR that the old HSS had accepted meanwhile: for 25 of 200 phones, the later MME got our CLR.
A late ULR yields only to registrations that were made here. It would have to yield to routed ones too, whose reports may still be on their way. One refusal is the lesser fault.
