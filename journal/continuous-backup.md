# Continuous backup, and a restore to a time

## Problem

A restore lost all changes since a nightly file, and all registrations. A card that had jumped since could get an SQN again. The ledger that guards against a second restore needed a page of rules.

## What the follower stores

| Option | Verdict |
|---|---|
| The logs | A restore would need the same partitions and release, the nodes would have to keep their logs for a slow reader, and entries have no order across partitions. |
| The feed's events | They have times, but no keys, and a gap turns them into states anyway. |
| **Rounds of present rows** | Chosen. The [rule that ends a backup](backup-cut.md) makes each quick round a state to restore to. A follower that was away just gets a larger round. |

| Transport | Verdict |
|---|---|
| One endless stream | The follower has no private key, so it could not find the frames' meaning, nor go on in the same file through another agent. |
| **One call for each round, sealed as a small backup** | Chosen. The cursor holds all state, and the next call acknowledges the last. An idle piece takes 200 bytes. Each needs X25519 at a restore: verifying 37,500, a quarter of a day, took 18 s on two cores. The secrets are kept for the later passes. |

The file's head has its length, and is rewritten after each piece. Without it, a copy that was cut between two pieces would look like a follower that had stopped there.

## Bounds

A bound rises with its partition's epoch, without any write to the row. We first meant to store each partition's epoch, and each row's partition. One number does it: the most by which any partition has
risen since the full backup. It overstates some rows by a day's reboots, which is small beside the jump.

Reading every day's files for the highest bounds is needless, since a cluster never forgets an IMSI or lowers a bound. Only a waiver, two lost disks or a restore break that chain. So the follower marks a
file as continued once it has appended a piece to it after the next full backup. A restore reads the chosen day, and every day that lacks the mark.

A restore's note counts only until the next full backup. That is what makes the rule one line, and it also forgets a restore that was given up. It holds because a follower refuses a cluster that has no finished note in the folder.
The surcharge stays, for subscribers that were added after the folder's end.

We kept the jump at 2^25. A second's lag would need far less, but the folder cannot show whether the cluster died or only the follower.

## A card that jumps

| What waits for the follower | Verdict |
|---|---|
| The answer to the write | Another site gives vectors from the new window meanwhile, and a bulk load would slow down. |
| The commit | The follower reads only what is committed. |
| **That card's vectors, at every site** | Chosen. Each replica sees the raise as it applies it. An AIR pays one test of an empty map. |

Shards learn of the follower from its calls, and keep that in memory. An entry in every log twice a second would have survived restarts, and made an idle cluster write for ever. The alert covers a metric that vanishes.

## Registrations

[A single file cannot restore them](bugs/restore-loses-registrations.md), since most phones have moved. A folder is wrong only for those that moved after its end, and their texts fail as they would with "absent". A restored registration counts as unconfirmed,
so a bar still goes to every MME. They take 10 bytes each, which is 22 GB a day at 25,000 a second.

## A run

Three nodes, the load and the follower shared two cores: 1 million subscribers, 256 partitions, 30 ms, 4,800 Diameter requests a second, and eight callers who added subscribers.

| Event | Result |
|---|---|
| The follower's site was paused; 100,000 rows were imported; a second full backup ran | The age stayed below 4 s. |
| All three nodes were killed at once | 11 of 4,200 acknowledged subscribers were lost, the oldest 0.3 s before. |
| The restore | 116 s. Of 4,640 compared subscribers, all had passed their last bound. 712 had been registered, and 5 had another MME than in a listing taken shortly before the kill. |

In other labs, a waiver made the follower take a new full backup by itself, and the age stayed below 2 s through an import of 2 million at 37,000 a second.

At 40 million, with a site dead and three times the peak, 100.00% of attaches were on time beside the follower's first full backup, and 99.99% without it (one run). That backup yields, and had not ended after 116 s.
