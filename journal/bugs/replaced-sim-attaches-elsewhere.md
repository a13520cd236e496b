# A replaced SIM attached at another MME

**Found by** an earlier tester, a model. 0.8.0 [listed it as a limit](reset-comes-before-a-cancel.md).

**How it showed.** After new keys for an IMSI, the old SIM took its security context to another MME before its own had the CLR, and stayed there.

**Cause.** Only a ULR that was known to be no attach was refused, so that the new SIM need not wait for the old one's MME.

**Fix.** From level 8 on, every ULR from another MME waits for that withdrawal to be accepted, and is refused after 1.24 s.

**Cost.** The new SIM waits for the old one's MME. If that is dead, it waits until `hss forget`.

**Test.** `InsistentCancelTest.theOldSimDoesNotEscapeToAnotherMme` was expected to fail, and passes. Two stories of `MovingSimTest` demanded that such a ULR succeeds, and now demand the refusal.

**What failed.** At first such a ULR was refused at once. Two seeds of 200 then failed: in a healthy cluster, a new SIM that attached right after its keys were acknowledged was refused.

**What stays.** The old SIM gets through if its ULR, or a failover of it, is still under way as the withdrawal is accepted. An IMSI that has not registered since a restore or a migration is cancelled at every listed MME. The rule is not applied to it, since one dead MME among 200 would lock every such new SIM out.
That is a cost and no proof, so this second case is an open bug: `InsistentCancelTest.norDoesOneThatHasYetToRegisterAfterARestore` is expected to fail.
