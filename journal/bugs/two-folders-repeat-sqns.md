# Two folders that were restored in turn could repeat SQNs

**Found by** a developer of backups, a model. We have not shown it on real processes.

**How it shows.** Two followers copy a cluster, which is lost. Folder A is restored, that cluster serves and is lost too, and folder B is restored with no ledger in common.
Both jumps are 2^25 plus 64 SEQs a second since about the same end. So a card that rose faster than that in the second cluster, as through one early reboot, gets SQNs again.

**Why no default ends it.** The second restore reads folder B, the key, the clock and an empty cluster. All are the same whether or not A was restored, so it makes the same jump in both histories.
A was a first restore too, and has made that jump. The same holds for a copy of A, of which no cluster ever knew.

| Default that we weighed | Why not |
|---|---|
| Always write a ledger beside the folder | A second folder is kept on another machine. One that exists beside the folder is used already. |
| Keep the ledger beside the private key | The key has copies too, and may lie on a read-only medium. Each rehearsal would raise the real jump. |
| Give each follower a rank, and a jump for each rank | It helps only if the folders are restored in the order of their ranks. |
| Refuse a folder whose cluster had other followers, without `--ledger` | It refuses the first restore too, and a new empty ledger satisfies it. It misses copies. |

**What is safe.** A shared `--ledger`, or `--extra-jump`. It is in [the limits](../../docs/limits.md#vectors-and-sequence-numbers).

**Test.** `SharedLedgerTest` shows that either takes the second restore a whole step past the first.
