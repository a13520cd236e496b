# Two folders that were restored in turn could repeat SQNs

**Found by** a developer of backups, a model.

**How it shows.** Two followers copy a cluster, which is lost. Folder A is restored, that cluster serves and is lost too, and folder B is restored with no ledger in common.
Both jumps are 2^25 plus 64 SEQs a second since about the same end. So a card that rose faster than that in the second cluster, as through one early reboot, gets SQNs again.

**Why no jump ends it.** The second restore reads folder B, the key, the clock and an empty cluster. All are the same whether or not A was restored, so it makes the same jump in both histories.
A was a first restore too, and has made that jump. The same holds for a copy of A, of which no cluster ever knew.

| Default that we weighed | Why not |
|---|---|
| Always write a ledger beside the folder | A second folder is kept on another machine. One that exists beside the folder is used already. |
| Keep the ledger beside the private key | The key has copies too, and may lie on a read-only medium. Each rehearsal would raise the real jump. |
| Give each follower a rank, and a jump for each rank | It helps only if the folders are restored in the order of their ranks. |
| Refuse a folder whose cluster had other followers, without `--ledger` | It refuses the first restore too, and a new empty ledger satisfies it. It misses copies. |

**Fix.** The last of those, without its faults. A follower enters its folder in the ledger, as `hss backup` does a file, and backups of format 6 name every follower that the cluster knows.
A restore into another cluster demands a ledger that lists them all, or `--extra-jump`. So an empty ledger does not do, a copy in another place is refused, and one follower with the defaults needs no option. A single file is held to the same list.
A restore from a folder now also refuses a cluster whose master key the ledger knows.

**Cost.** Followers on two machines with no common file need `--extra-jump` at each restore, as does a folder that only an earlier release has written. Each piece takes one more read, and about 30 bytes.

**What stays.** An old copy of the ledger, and single files with a ledger each. The cluster could remember those ledgers too. But an earlier file would still not know of a later one, and one backup for an export would make every restore ask for the word, until it meant nothing.

**Tests.** `SeparateLedgersTest` has the refusals, on real processes. `SharedLedgerTest` shows that a shared ledger or `--extra-jump` takes the second restore a whole step past the first.
