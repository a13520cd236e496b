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

**First fix.** The last of those, without its faults. A follower enters its folder in the ledger, as `hss backup` does a file, and backups of format 6 name every follower that the cluster knows.
A restore into another cluster demands a ledger that lists them all, or `--extra-jump`. So an empty ledger does not do, a copy in another place is refused, and one follower with the defaults needs no option. A single file is held to the same list.
A restore from a folder now also refuses a cluster whose master key the ledger knows.

**Cost.** Followers on two machines with no common file need `--extra-jump` at each restore, as does a folder that only an earlier release has written. Each piece takes one more read, and about 30 bytes.

**Why that was not enough.** A cluster knew its followers, but not its single files. A tester, a model, restored a file and later a folder whose ledger lay elsewhere, and got 2,208 and 3,440 SQNs twice in two runs. If the file was older than the follower, neither restore warned.
We had left files out because an earlier file cannot know of a later one. That was a wrong guess: it need not, if the later one's restore is written into the earlier one's ledger.

**The rule now.** A ledger has an id. Every kind of backup gives the cluster that id before it reads anything, and names all the ids that the cluster has. A restore into another cluster needs all those ledgers, and is written into each.
So any two restores share the cluster's first ledger, in whichever order they come. The new cluster inherits the ids, since a restore of its backup and a second one of its ancestor's would jump equally far. The list of followers has left the backups.

| Option that we weighed | Why not |
|---|---|
| The first ledger is the only valid one | The refusal of a later file ends with `--extra-jump`, and the first ledger's folder is then restored with no warning. |
| Refuse a backup into a second ledger | A missing backup is worse than a restore that asks. |
| Demand `--extra-jump` at every restore, or for every file of 0.8.1 | It stops those who keep one ledger, as that manual demands, and a word that is always given means nothing. |

A backup for an export, in a place of its own, makes later restores ask. `DELETE /v1/backup/ledger` ends that.

**What stays.** An old copy of a ledger. A restore by `--extra-jump` is missing from the ledger that it did without, which it says. Files that were taken below level 9 or from a last site are unknown to the other backups, though they know the ledgers of their own time.

**Tests.** `SeparateLedgersTest` has the refusals, on real processes. `SharedLedgerTest` shows that a shared ledger or `--extra-jump` takes the second restore a whole step past the first.
