# A card beyond a restore's jump can get an SQN again

**State.** A [continuous backup](../continuous-backup.md#a-card-that-jumps) mends it while its follower keeps up (`FarRaiseTest`). The rest of this note is about single files.

**Found by.** It was known from the design, and an independent tester of sequence numbers reproduced it.

**How it showed.** A card was raised a little beyond the jump after the backup. A lone site of the restored cluster answered its AUTS with the SQNs of two spare vectors of the old one.

**Cause.** Without the log, or inside the window, the answer lay just above the card.

**Fix.** In part. In a cluster that has lost history, that answer lies a random 256 to 4,096 above the card. A write of a high `sqn` that is repeated now gets the surcharge.

**Tests.** `LostHistoryTest.aLoneSitePassesTheSpareVectorsOfACardBeyondTheJump`.

**The rest has no fix, by this proof.** Let *s* be an SQN that the restored cluster may give a subscriber first. In one history, a write after the backup set the subscriber just below *s*, and the lost cluster issued *s*.
The backup and the ledger are the same as without that write, so the restored cluster may still pick *s*. Refusing to authenticate would not help, since it would never learn more.

The only way round is that the lost cluster could never have issued *s*: each life would keep to its own SEQs, such as those with one remainder. That does nothing for a cluster of an earlier release, which issued
any SEQ. Nor does it fit later ones. A lone site's 200,000 vectors take 72% of the SEQs that a reboot skips, so even two lives cannot share them without halving that promise or the
[960 reboots](idle-card-falls-out-of-range.md), and lives have no upper number. It was not built.

Nor can the cluster hold such a card, as it does for a follower. No later backup changes a file, so the card would get no vector for as long as anybody keeps that file. No fix is left to try.
