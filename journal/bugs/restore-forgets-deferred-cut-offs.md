# A restore forgets the cut-offs that wait for a migration's Reset

**Found by** a model that read the code.

**How it showed.** Between the removal of a range's route and its Reset, a phone sent a ULR and was then barred or given new keys. After a restore, the Reset told no AMF or AAA server that the other HSS had registered.

**Cause.** A backup held only the MMEs' mark, which a ULR makes needless.

**Fix.** From level 10 it holds the mark of the AMFs and AAA servers too, as a debt to unseen nodes, for each row that awaits its Reset.

**Test.** The rows of `NodeTableTest` with a migration and a backup.
