# A reboot at a site that is alone

**The seal is not in the product.** It was built, landed and taken out within the hour, and is in `experiments/seal/seal.patch`. The last section says why. The rest is as it was written while it was in.

## Problem

On release 0.6.0, a node that rebooted inside a site that was cut off gave no vectors until the heal. Its witness was gone, so its disk might have been an old one, and only
the other sites could say which SEQs were free. Promise 4 says that the site goes on authenticating. Promise 1 and the rule that an old disk never answers come first.

## Options

| Option | Verdict |
|---|---|
| A second machine witnesses every flush | Before the flush counts, it slows every ULR. Beside the flush, it runs ahead in a power cut and rejects an intact disk. |
| A note left at shutdown | It misses power cuts. |
| Reserve one epoch, and leave the right to it with a second machine | We tried this on paper, since it leaves the INDs alone. A restart that cannot reach the holder must skip that epoch and go on above it. The lane that later gets the right cannot know how far the other went, so it can take no epoch after that: one reboot a split. |
| **Reserve the idle half of the INDs, and leave the right to it with a second machine** | Chosen. The half stays unused at every later epoch, so the right can be handed on from reboot to reboot. |

Safety rests on three things. A seal is put once, and a take destroys it. A lane keeps off the half until a take returns that very seal. And a lane that a seal opened stays in
one epoch, which its next seal names.

## Never with an old disk

A matching seal rules out a repeated SQN, but not older keys. So a seal is laid only once the site is alone, and the replica applies nothing until it has the seal back. We did that by
dropping its messages to and from the other sites. To the log this is a longer split, so no rule of Raft changed, and a full disk uses the same switch.

That still let a copy taken earlier in the same split answer, lacking only IND slots. So the holder is also told the last flushed batch every 50 ms, after the flush. The first version never sent it
when the monotonic clock was negative, which the fifth telling of its test found.

What can still answer: a copy that lacks only what was written while the holder was silent, or in the last 50 ms. It has every entry, and its half is unused. And if a disk from before the seal recovers
while the holder hears nothing of it, the sealed disk would match again in a later split. It repeats no SQN, and agents that saw the newer generation ignore it.

## The price

If the holder dies during the split, its neighbour cannot tell that from a pause, and stays frozen after the heal. That site then has two nodes out where 0.6.0 had one.

| Way out | Verdict |
|---|---|
| Go on after a timeout | A paused holder then revives the old disk. It is the one thing that we were to rule out. |
| Let seals expire | The lease must outlast a reboot, so the freeze is still many minutes, and it rests on two clocks. |
| Store and acknowledge entries, but do not apply them | It keeps the majority, but the log grows in memory without bound. |
| **Wait, send callers to the other sites, and raise an alarm** | Chosen. Any start of the holder ends it, and so does taking it out of the cluster file. |

A node that is already silent when the split begins is not chosen as a holder, so it freezes nobody.

## Two machines with one name

A copied disk may open by the seal on a spare machine while the original is only hidden. The holder keeps a trace of that take, and the original stops when it meets it. If the holder has restarted
too, the original cannot tell this from the holder's own reboot. The first version took "no seal here" for harmless, and the docs forbade the case. That was wrong: 0.6.0 repeats no SQN there.

Three scripts each made it repeat one. The original restarts onto the sealed half. Or it seals that half again, and reboots. Or it was itself opened by a seal, and does the same.
Taking the holder out of the cluster file freed the half too.

| Option | Verdict |
|---|---|
| The holder writes its trace to disk | That disk can be put back or lost too. |
| The original skips an epoch | The copy takes one more with each reboot, up to the ceiling. |
| Remove the seal | Safe, but no reboot in a split authenticates. |
| **Only the very seal frees its half** | Chosen. After any other end, the disk records the ceiling, and the lane neither uses nor seals that half until its epoch is above it. |

The copy is frozen at the seal's entry, so it has the same ceiling and cannot pass it. Once there is an owner, the lane reports the epoch above that ceiling, which needs no new kind of entry.

The price: a holder that restarts leaves its neighbour without a seal for the rest of the split, so of two machines that reboot in turn only the first authenticates. The neighbour's restarts then keep their half,
which can spoil a held vector. A lost seal also costs idle cards as much as a reboot.

With this rule, 1,200 ordinary seeds and 600 aimed at a lone site passed. Random runs start no second machine under one name, so only the scripts cover that. Two of them passed at first without the fix:
the simulated address had stayed with the spare machine, so the original never met its holder.

## What the simulator found

Faults drawn one by one met a seal too seldom: 33 lanes opened by one in 500 seeds. Runs that aim at a lone site raised that to 561 in 2,000. With every run aimed so, 3,000 seeds opened 8,257 and refused 3,839.

One of those failed, with a spoiled held vector. The recovery after the heal changed halves a second time, so a single old disk afterwards landed on the half that the seal had opened. That recovery now keeps its half: no crash
lies between, so its table is whole.

Planted bugs that random runs catch: any disk matches, the epoch stays, the replica is not frozen, and a seal ends the recovery. Three more are caught by `SealTrapsTest`: the half is not kept, the batch is not compared, and
the lane takes a further epoch.

Before the rule for lost seals, 4,000 ordinary seeds and 600 aimed ones passed, with 2,075 lanes opened by a seal and 1,119 refused.

Also before that rule, which gives up reboots in turn, on a lab with two nodes a site, site a was cut off under 600 AIRs a second. Its first node rebooted, then the second, then the first again, and the first node had its 16 lanes open within 3 s of
each start. A copy of its disk from a second before the last reboot opened none. The load found no repeat among 107,024 vectors.

## Why it was taken out

Each way of answering after a reboot made some other fault worse than on 0.6.0.

| Found by | Fault | Could it be mended? |
|---|---|---|
| Its author | A copied disk could repeat an SQN | Yes, above. But then only the first of two machines that reboot in turn is covered, and lanes keep their half more often. |
| The independent audit, on a lab | A lone site of two nodes was killed and started once. Each node's holder was itself still starting, so the lanes came back on the same half, and 4 held vectors were spoiled. One restart must spoil none. | Only by waiting for the holder. Then a plain restart beside a dead sibling gives no vectors in a split, which it does today. |
| Its author | A holder that dies in the split freezes its neighbour after the heal | Not without a clock |
| Its author | A copy that lacks the last 50 ms of slots still answers | Not without a witness for every flush |

The simulator had missed the second, because it excused a kept half on the product's own counter. An excuse must not rest on what the product says of itself.

A reboot inside a split is rarer than a restart, and costs time and not a promise. So we kept the rule that an old disk never answers, and a node that reboots at a lone site waits for the heal.
A way worth trying is to give the seal INDs of its own, outside both halves. Restarts would then alternate as they do now, whatever the holder does. Only two INDs are spare, so the slices would have to shrink.
