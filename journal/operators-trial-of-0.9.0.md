# An operator's trial of 0.9.0

A model that had not seen the code followed the manual of commit a6a053667, and read the source only afterwards. No person has done this.
The question was whether [the manual by task](manual-by-task.md) carries its reader through the emergencies in which the last one failed.

## The method

The release archive ran outside the checkout, as six nodes of one shard on loopback addresses, on four cores of a crowded machine. There were 16 partitions, 20,000 subscribers and no injected delay.
Each host had its own copy of its folder. `hss load` sent 40 AIRs, 20 ULRs and 10 SRRs a second, and checked every answer. A power cut was a SIGKILL and the loss of the witness.
All steps ran on one cluster, one after another. That is what found the two worst faults, since each page was right by itself.

| Played | Result |
|---|---|
| The demo, from the checkout and from the archive; the install page's rehearsal | Passed. On starved cores, one demo took 5.9 s to resume registration after the kill, and the other no time. |
| A restart; a site taken out; a node drained, added and removed; a lost disk; new certificates, master key, backup key and tokens; a swap; a bar; backups; undoing three wrong changes | None of about 23,000 requests failed. |
| A site died, and a host at another 10 s later. The node was replaced, and the site waived. | 1,573 ULRs and 815 SRRs failed in 160 s, which include the reader's own waits. No AIR failed. |
| All sites lost power, and two returned, with `trustDisks`. Then a second site was lost, and a spare took its place. | 2,395 AIRs, 1,419 ULRs and 1,241 SRRs failed in the two outages. The first took about 80 s, and the second 60 s. |
| A poisoned change and a flipped bit, on a lab | Both were mended as written. |
| The restore of the whole cluster | It was refused twice, for the first two faults below. It then worked. |
| On a later commit, with one node a site: tariffs, roaming, exports and the feed; a separate agent, added and taken in again; the API over TLS | As written |
| A new certificate authority, by steps that were written for it | No request failed. |

The load found no broken promise in the two outages or after the restore. It was a new process after the restore, so it could not see an SQN of the old cluster repeated.
Not played: systemd, separate hosts, an upgrade, a split, a full disk, overload, a key service, and any peer but the load's.

## What failed

| Fault | Remedy |
|---|---|
| The manual's own examples of a single backup began a second ledger beside the follower's. Nothing failed until the restore, which demanded both, and named the missing one only by an id. | The examples give `--ledger`. `hss backup` now warns at once, and a dry run says that a restore would be refused. |
| After a change of the backup key, the folder needed the old key even beside two newer full backups. Only the page on secrets hinted at it. | The restore's table of refusals has it. |
| The trial's script went on after that refusal, and opened the empty cluster. Every AIR got 5001, with no alarm, and the cluster had to be founded again. | The step begins with a check, and `hss cluster open` refuses an empty cluster if an API is named. It cannot tell a restore that broke off. |
| Setting `trustDisks` in an outage raised RELOAD_REFUSED, which said to mend the files "before any restart". The restart was the remedy. | The alarm's text is mended, and the incident says to expect it. |
| The way through a lost host ran over three pages. The waiver's steps did not say which nodes need empty folders, or that the follower has exited. | One table has the three cases, and the steps say both. |
| Alarms said `nodes [2]` where commands want `b-node2`, and `hss node undrain` lacked its argument. | Both are mended. |
| A new authority had one sentence, and no way to make its certificates. | `renew-certificates` signs with whatever is in `authority/`, so four steps do it. |
| A new node's API is on loopback, whatever its siblings have. The console's rate for a site includes the follower: 97 a second, against 25 without it. | The manual says so. |

## The length

We counted `docs/*.md` without the performance figures and the known issues. A word is anything with a letter or digit in it, outside a link's target.

| | Before | After |
|---|---|---|
| Words | 30,600 | 28,000 |
| By `wc -w`, which counts a table's bars too | 33,200 | 30,100 |
| The generated reference, on top, in words | 4,500 | 4,500 |

Most of the gain came from moving the standards' clauses and the AVP of each field to the developers' book, and little from deleting repeats. The trial's own remedies, and the day's features, added words back.
What is left of the incidents and the runbook is mostly steps and side effects, which the trial had needed, so we stopped there.
