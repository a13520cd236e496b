# Sweeps of the simulator before 0.8.1

| Code | Seeds | Simulated hours | Failed |
|---|---|---|---|
| e0b31d5a | 301 to 6,000 | 61 | 1131, 4470, 4601, 5079 |
| 8016aea2, with the check below and the [fix of a false alarm](bugs/sound-disk-is-called-damaged.md) | 6,001 to 16,000 | 106 | 7936, 9697, 11966, 14808 |
| 0707d0a8 | 20,001 to 27,549 | 79 | 20, [below](#seeds-20001-to-27549) |
| e31948a8 | 30,001 to 33,000 | 31 | 30575, 32090 |

Any change deals new runs, so a seed fails only at its commit.

## Seeds 20,001 to 27,549

Each seed in the table was replayed at its commit with the remedies, and then passed. Seeds 467 and 1425 are an earlier sweep's, and fail at 7e8a4e2e.

| Seeds | What happened | Remedy |
|---|---|---|
| 20169 | AIRs were refused just after a link slowed down. | [A fix](bugs/slowed-link-refuses-airs.md) |
| 20405, 21343 | A follower never caught up, with a shrunken window. | [A fix](bugs/follower-starts-over-for-ever.md) |
| 467, 20739, 27548 | After a waiver or two lost disks, a bar detached a phone at every MME, [as intended](../docs/backup.md). An SRR then called it deregistered, where the model had it purged. We had wrongly suspected the full memory in that answer. | The model allows it for a write that leaves a customer restricted, between such a loss and its next ULR. |
| 1425, 21325, 23005, 24025, 24150, 25305, 25493, 25885, 26113 | A node waited for keys as [stated](../docs/development/corner-cases.md#a-site-that-is-alone), and the check did not see why. In those that we traced, a site had answered its dial, or it had been left behind while it showed as stopping or serving. | The check follows both, and the shorter absence that counts at a site of several nodes. |
| 23236, 25788 | A [new SIM was refused once](../docs/development/corner-cases.md#a-replaced-sim): 50 ms after its MME's CLR, and for a plain subscriber that had been deleted. | The ending allows those too. The next ULR must succeed. |
| 25141 | An agent gave up one try of an SRR. That stored the centre after the other try had named the MME, which costs a spare alert. | The model allows it while the SRR is open. |
| 26272 | One agent was finalized while all nodes ran 0.7.0. The model demanded level 8's rule for a full memory of an RDR through another. | An agent's level counts only while it has a shard. |
| 20872 | An agent's clock jumped by 143 ms during a PUR, which then counted as older than the last ULA. | A PUR that meets a jump is taken as in doubt. Clocks are assumed to keep their rate. |

Two seeds have no remedy here. In **25988**, an AIR waited for keys after a restart, and then for the lane's first flush on a slow disk, until its time was up. A restarting node may refuse until that flush, and the check does not know it.
In **20724**, a leaving node was removed as all machines lost power, and one partition then waited at every site for the node that the cluster file lacked.

## Seeds 30,001 to 33,000

**30575** refused AIRs within the stated 3 s. The check's excuse for that had never been given the cluster, so it excused nothing. The seed passes with it.

**32090** is [an open bug](bugs/restart-at-a-lone-site-fails-airs.md), as is 25988. A partition had come to a node 0.1 s before that restarted, and a split followed. The replica had not yet been current there, so it waited 3 s for keys.

## Still failing

**5079, 9697 and 11966: `AUTHENTICATES_IN_SPLIT`.** A node returns from a kill, a pause or a clock's jump that is long enough for a suspension. It has links for under a second, and is cut off before it has been current.
It then [waits up to 6 s](bugs/old-keys-on-slow-links.md) for news of keys, as the promise allows. In 5079 it had indeed missed a change of keys.
But while it had links it did not show as recovering, so the checker demands vectors of it. [Both have since been changed](bugs/lone-node-waits-six-seconds.md).

**7936: `ALERT`.** An SRA took 1.6 s, and both ALRs overtook it, just after three jumps of nodes' clocks, one of 77 s. A later replay, which printed each copy's fate, showed that this run's processes were still 0.7.0's, at level 6.
The first ALA was lost with its owner, and the jump made the next copy final. That is [the bug that level 7 fixed](bugs/clock-jump-hurries-the-last-alert.md): there no copy is final before one has been accepted. The meaning of level 6 cannot change.

## Explained

**1131, 4470 and 4601: the last ULR gets 3004.** In 1131 the run's ending gives a customer new keys, the old SIM's MME turns the CLR down as too busy, and the new SIM's ULR is refused after 1.24 s.
That is the [intended rule](bugs/replaced-sim-attaches-elsewhere.md), which the check of progress predates. It now allows one refusal if another MME has just turned that customer's cancel down, and demands success once the cancel is delivered. All three seeds then passed.
That excused more than the rule, so it now also needs a SIM that may have been revoked, a CLR that was a withdrawal, and a ULR that has waited its full time.

**14808** was our mistake in that check, which read a reply that had not ended.

**A later seed 251: `LATEST_REGISTRATION`, "found absent".** Faults kept the answers to an IDR from the log. Its MME got it seven times, and then a CLR, as the manual says of three unanswered copies. The checker of plain subscribers lacked that rule.
It now lets a registration end by a CLR with Reattach-Required, if that MME has had one IDR three times since its last ULA.

**Earlier sweeps.** Seed 2213 at 0438fa1e showed [a real bug](bugs/early-cla-releases-a-revoked-sim.md).
In five failures of `SUBSCRIPTION`, such as 1385 at that commit, an MME lacked its eDRX. That fits the fix in 7207c0a0, and neither sweep above had one. We did not replay them with that fix alone.
