# A replaced SIM attached at another MME

**Found by** an earlier tester, a model. 0.8.0 [listed it as a limit](reset-comes-before-a-cancel.md).

**How it showed.** After new keys for an IMSI, the old SIM took its security context to another MME before its own had the CLR, and stayed there.

**Cause.** Only a ULR that was known to be no attach was refused, so that the new SIM need not wait for the old one's MME.

**Fix.** From level 8 on, every ULR from another MME waits for that withdrawal to be accepted, and is refused after 1.24 s.

**Cost.** The new SIM waits for the old one's MME. If that is dead, it waits until `hss forget`.

**Test.** `InsistentCancelTest.theOldSimDoesNotEscapeToAnotherMme` was expected to fail, and passes. Two stories of `MovingSimTest` demanded that such a ULR succeeds, and now demand the refusal.

**What failed.** At first such a ULR was refused at once. Two seeds of 200 then failed: in a healthy cluster, a new SIM that attached right after its keys were acknowledged was refused.

**What stays.** The old SIM gets through if its ULR, or a failover of it, is still under way as the withdrawal is accepted.

## After a restore or a migration

An IMSI that has not registered here is cancelled at every listed MME. At first the rule was not applied to it, since one dead MME among 200 would lock every such new SIM out. That was a cost and no proof.

**Fix.** New keys or a deletion mark such a row, and its ULRs then wait for every MME that is owed the withdrawal. A plain `hss subscriber cancel` leaves no mark. Before the range's Reset, the first ULR also lists the MME of the last one that an agent relayed to the old HSS.

**Cost.** While any listed MME is away, such a new SIM gets 3004, until that MME returns or `hss forget`. That includes a SIM in stock whose keys are corrected between any Reset and its `--finish`. One more bit for each row.

**Rejected.** To wait only for the MME that the backup names would miss a phone that moved after the backup's end.

**Test.** `InsistentCancelTest.norDoesOneThatHasYetToRegisterAfterARestore` was expected to fail. `norDoesAMigrationWhoseResetIsYetToCome` and `RevokedSimTest.soDoThoseOfAnotherMme` are new.
Five stories of `RevokedSimTest` began with the very ULR that is now refused. They now reach their state by a move before the new keys.

## Before a range's Reset

No MME is listed then. If no agent had relayed the old SIM's last ULR either, only the MME that asked was cancelled, and its next ULR got through.

**Fix.** From level 9 on, such a ULR gets 3004 until the Reset. That needs three things at once: the SIM was replaced or deleted here, no MME has been told, and the row was written under a route. So keys that are corrected in plain use refuse nothing.
Two neighbours had the same hole. A row that was imported before its route was made now counts by its relayed ULR. And a backup marks such a row by a third stand-in for an MME, so that a restore in the middle of a migration keeps the wait.

**Rejected.** To accept the ULR and cancel that MME at the Reset would send the old SIM its texts until then.

**What stays.** A row that was imported under no route, and whose ULRs crossed no agent, looks like any new SIM.

**Tests.** `InsistentCancelTest.norDoesOneWhoseMmeNoAgentHasSeen` was expected to fail. Two of its neighbours let the ULR in after one CLA, and now need the Reset as well. `UnlocatedTest.aUlrBeforeTheResetOfItsRangeDoesNotHideAReplacedSim` now runs at level 8, since it demands that the same ULR succeeds.
