# A Reset let a replaced SIM register before its cancel was owed

**Found by** an independent tester of provisioning, on real processes.

**How it showed.** After a restore from a backup that named no MME, a subscriber got new keys. Its MME followed the RSR with a ULR, which needs no vector. No CLR ever came.

**Cause.** `hss reset` listed the connected MMEs only after its round. By then the ULR had located the phone.

**First fix.** It lists them before the first RSR too. That left two ways out, since a ULR ended every debt to its MME: a ULR before the CLR was written, and one from an MME that was first seen during the round.

**Fix.** One rule, which also ends [the bug before a migration's Reset](bug-bar-before-a-migrations-reset.md): a ULR does not say which SIM it is for, so it excuses no MME from a revocation.
New keys, a cancel or a deletion mark a row that has never registered. Each MME that is listed later is owed its CLR, even if the row has registered since.
A ULR from an MME that has not accepted that CLR takes no effect. It waits as for a notice in flight, and the CLR leaves at once by its connection. The row's first ULR lists its MME if no Reset has.

**What failed.** At first such a ULR succeeded, and was then withdrawn with Reattach-Required. That undoes an acknowledged registration with no later change, against the second promise, and the simulator failed
about one seed in 600. Widening its model was the wrong cure, and was undone.

Next, a refusal let the ULR through, and so did a copy that stayed unanswered, so that an MME which takes no cancel would not shut the new SIM out.
A second reader, a model, saw that a lost CLR then left the old SIM attached. Now only acceptance counts.

**Cost.** A new SIM's first ULR can wait for one CLA, and its MME gets that CLR in the middle of the attach. Two bits for each row.
An MME that accepts no CLR gets 3004 for that IMSI until `hss reset --finish` and `hss forget`.

**Test.** `BehindRelaysTest.theMmesOfAResetAreKnownBeforeItsFirstRequest` covers the list. `UnlocatedTest.anMmeThatNoResetHasFoundGetsTheCancelBeforeItsUlrCounts` and `theNewSimStaysAtAnMmeThatHasTakenTheCancel` cover the rule.
`UnlocatedTest.aCancelForNewKeysOutlastsAUlrOfTheOldSim` was expected to fail, and now passes. So does `suchACancelThatWasLostOrRefusedStaysOwed`, and `RevokedSimTest` runs the whole path.
On real processes, an MME refused or ignored the CLRs for 16 s. No ULR of an old SIM succeeded, and the new SIMs' did once it took them.

**Still open.** The old SIM can move to another MME, with its security context, before its own MME has the CLR. `InsistentCancelTest.theOldSimDoesNotEscapeToAnotherMme` is expected to fail. No fix was tried in code.
That ULR can be the same bytes as the new SIM's first attach: the Initial-Attach flag is also set for an attach that is not authenticated. So any complete fix must refuse the new SIM at every MME while the old one's MME is away,
which after that MME's death is for good. Refusing only ULRs without that flag would close a part, and was not built.
