# How far a restore jumps, and who can read a backup

## The problem

A restored cluster must start above every SEQ that was issued after the backup, by a cluster that no longer exists. The
same backup may be restored twice with everything lost between, so nothing inside the cluster can count the restores.
Each jump also spends the Δ = 2^28 of every idle SIM. Epochs are what moves a SEQ: 2^14 for a process restart, and 17
times that for a reboot. A phone's own tens of vectors a day are noise.

## Options

| Rule | Result |
|---|---|
| A fixed jump | The second restore starts where the first did. |
| A random jump | It can land below the last life's SEQs, and then grows into them. |
| The clock alone: rate × age | Needs no state. But two restores ten minutes apart differ by 600 × rate. To cover one reboot in those minutes takes 464 SEQs a second, which spends Δ on a backup 7 days old. And safety would rest on a clock. |
| A count of restores × a step | Needs no clock, but a month-old backup has to cover a month of reboots with the same step as an hour-old one. |
| Count × step + rate × age | My first choice, and wrong. Take backups on day 1 and day 8, restore the first and then the second: the second's age is 7 days less, 39 million SEQs, which one more step of 8 million does not make up. |
| The sum of all earlier jumps + step + rate × age | Safe, but it doubles each time: a day-old backup passes Δ at its fifth restore. |
| **As that, but an earlier restore of the same backup replaces the sum** | That restore began above everything before it, from the same base, so only later ones need adding. Repeats of one backup grow by one step each. |

The step is 2^23 (30 reboots) and the rate 64 a second (20 reboots a day). A day-old backup then spends 5% of Δ, and
backups up to 47 days old stay inside it. The ledger is a file beside the backups, because whatever saved the backup is
the one thing known to survive. It is synced before the first row is sent. Without it the rule falls back to the clock
alone, which the manual says, with the remedy.

`RestoreRuleTest` plays 20,000 random histories of backups and restores, with SEQs that rise at the assumed limit or not at
all, and finds no overlap; the same check fails when the ledger is withheld. `OperatorTest` restores one backup into two
new clusters in turn.

## Encryption

The API must never give out a key. If the request named the public key, any read-write token could fetch every K under a
key of its own. So the public key is in the agent's configuration, and the private key is on no host. The master key
would have done too, but agents do not have it, and every old master key would then have to be kept as long as the
backups. The restore decrypts on the operator's machine and uses the bulk API, so it needs nothing new in the nodes, and
a backup fits a cluster of any shape.
