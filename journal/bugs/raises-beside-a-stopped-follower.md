# The guard misjudges a restore's jump beside a stopped follower

**Found by** an independent tester of backups, a model. All three are open.

`Provisioner.raise` tells `Coverage` nothing of the surcharge in a restored row, since the restore's note covers it.

- **`--only` leaves no note.** It can lift a card by the jump of an earlier `--overwrite` that never saw that card. The next restore repeated 500 of 500 SQNs.
- **The note is in one folder.** A second follower that was down during an `--overwrite` lacks it. A restore from that folder repeated 500 of 500 SQNs. Holding every card is no fix. The first restore could be refused while another folder's follower is behind.
- **A repeated write counts as far.** A card that was added with a high SEQ after the follower stopped gets the surcharge when its PUT is repeated after an `--overwrite`, and is then held. No row says which surcharge it has had. To exempt it in every write would let a real raise of 45 million pass unseen, and repeated SQNs are worse than a refusal.

**Tests.** `UnnotedRestoresTest` shows the first two by the folder's arithmetic, so a fix in the cluster needs another test. `FarRaiseTest.aWriteThatIsRepeatedAfterARestoreHoldsNobodyUp` shows the third.
