# A Reset let a replaced SIM register before its cancel was owed

**Found by** an independent tester of provisioning, on real processes.

**How it showed.** After a restore from a backup that named no MME, a subscriber got new keys. Its MME followed the RSR with a ULR, which needs no vector. No CLR ever came.

**Cause.** `hss reset` listed the connected MMEs only after its round. By then the ULR had located the phone.

**First fix.** It lists them before the first RSR too. That left two ways out, since a ULR ended every debt to its MME: a ULR before the CLR was written, and one from an MME that was first seen during the round.

**Fix.** One rule, which also ends [the bug before a migration's Reset](bar-before-a-migrations-reset.md): a ULR does not say which SIM it is for, so it excuses no MME from a revocation.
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

**A move to another MME.** The old SIM can take its security context to another MME before its own has the CLR. On real processes, ten of ten did so while their MME was disconnected.
A new SIM must attach before it can move. So while that withdrawal is owed and no MME is registered, a ULR without the Initial-Attach flag gets 3004, and its copies 3002. All ten were then refused, and the new SIMs attached at once.

The flag alone would not do: in a public capture, Open5GS's MME attaches without it, and would shut a new SIM out for as long as the old MME is away. So the agent trusts its absence only from an MME that has set it on the same connection.
Nor does the rule hold for a row that we have lost track of, whose new SIM may have attached unseen. It costs one byte of each ULR on a link, and two new tags in the log.
A new SIM that attached where we did not hear of it, and then moves here, is refused until it attaches or that withdrawal ends. `MovingSimTest` and `InsistentCancelTest.theOldSimDoesNotMoveThereWithoutAnAttach` failed without the rule.

**Still open.** The old SIM gets through if it attaches with its context, if the MME is not known to set the flag, if the row is unlocated, or once the new SIM has registered. In that last case the new SIM is cancelled, and its next attach cancels the old one.
`InsistentCancelTest.theOldSimDoesNotEscapeToAnotherMme` is expected to fail.

**Why no fix is complete.** Each of those ULRs can be the same bytes as the new SIM's. So a complete fix must refuse the new SIM at every MME while the old one's MME is away, which after that MME's death is for good. Two other ways were weighed, and not built:

- A CLR to the second MME before its ULR counts. The first still hands the context out, so the old SIM's next attempt looks like the new SIM's, which pays with a broken attach.
- An AIR since the swap as the condition. An MME may fetch vectors and not use them, and a site answers an AIR with no word to the others, so the proof is lost with that site.

**Later,** [that refusal was built after all](replaced-sim-attaches-elsewhere.md).
