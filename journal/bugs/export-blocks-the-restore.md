# The manual's export blocked the next restore

**Found by** a tester, which was a model. Beside a follower, it took a single backup for an export, in another folder, and deleted it afterwards. The restore of the follower's folder was then refused for a ledger that no longer existed. The nightly `--dry-run` printed that refusal, and exited 0.

**Cause.** `hss backup FILE` began a ledger beside its file, and the cluster remembers every ledger. The dry run only warned of what the real run refuses.

**Fix.** The command asks the cluster first, and refuses to begin a second ledger unless `--ledger` names it. A follower and `--local` still go ahead, since there no backup is worse. A dry run passes each objection through the same method as the real run, and exits 1.

| Option | Why not |
|---|---|
| A warning | It comes when the harm is done. |
| Take the backup, but keep its ledger from the cluster | Safe while that backup names the first ledger, but the file would have to record that it is of this second kind. |

**Cost.** A script that writes each backup into a new folder needs `--ledger`. Its restores had needed every one of those ledgers.

**What stays.** An agent of 0.9.0 does not say which ledgers it knows, so through one the command still begins a second.

**The advice after a new backup key.** With one key too few, a restore advised `--accept-damage`, which drops all changes since the new key. It now names the second `--key` first. A wrong key cannot be told from a damaged start, so the option still works.

**Test.** `SeparateLedgersTest`, and `RestoreAdviceTest`.
