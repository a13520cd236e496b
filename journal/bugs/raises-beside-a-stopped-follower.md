# The guard misjudged a restore's jump beside a stopped follower

**Found by** an independent tester of backups, a model. The last case is from our seeded histories.

**How it showed.**

- `--only` lifted a card by the jump of an earlier `--overwrite` that never saw it. The next restore repeated 500 of 500 SQNs.
- A second follower was down during an `--overwrite`. A restore from its folder repeated 500 of 500 SQNs.
- A card was held when its first PUT was repeated after an `--overwrite`, or when it was deleted and added with the `sqn` that had been shown.
- With two followers that ran in turn, a card stayed held though both had its far raise.

**Cause.** A restore raised rows one by one, and the guard exempted those writes on the word of a note. `--only` leaves none, and only one folder has it. Rows that the restore had left out lagged by its jump, and no row says so.

**Fix.** [The jump lifts all rows at once](../a-restore-lifts-every-card.md), after each follower has stored its announcement. Every other raise counts, whoever makes it. A deleted row shows its bound to the agent, which so knows a shown `sqn`. `Coverage` keeps the entry that made a row far, apart from its later raises.

**Cost.** It needs level 8. A whole restore is refused while another folder's follower is behind, so the tester's script for the second case now stops at that refusal.

**What failed.** We first lifted at level 8 whatever the entry said. Four stories that give a serving cluster the surcharge of many restores then failed, so the entry's own flag still decides.
The histories first landed with a failing seed, since an edit for the linter had changed their random numbers. Their check had overlooked two true raises: a repeated write under a surcharge that a restore had revived, and one that the folder lacked.

**Tests.** `TwoFoldersTest` replaces two tests of the folder's arithmetic, which no fix in the cluster could pass. `FarRaiseTest` has the repeated write and the two followers, and `SqnMarkTest` the deletion.
