# Sweeps of the simulator before 0.8.1

| Code | Seeds | Simulated hours | Failed |
|---|---|---|---|
| e0b31d5a | 301 to 6,000 | 61 | 1131, 4470, 4601, 5079 |
| 8016aea2, with the check below and the [fix of a false alarm](bugs/sound-disk-is-called-damaged.md) | 6,001 to 16,000 | 106 | 7936, 9697, 11966, 14808 |

Any change deals new runs, so a seed fails only at its commit. Later commits have had only the 300 seeds of the tests.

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
