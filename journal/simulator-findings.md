# What the simulator found

Seed numbers are left out, because any change to the code or the workload reshuffles them. The first
3,000 seeds gave 56 failures. Most were false alarms, and those are listed too.

## Bugs in the product

**A repeated ULR took a subscriber back** (5 of the first 3,000 seeds). An agent repeats a call whose
link fails. The record remembered three ULRs, and a ULR counts as stale only after half a second. With
three registrations inside that time, the second copy was taken for new, and a cancelled MME became
the registered one. Refusing every ULR that is ordered behind a later arrival would fix it, but would
refuse ordinary races. Instead each remembered key gives 20 bits to the index of the registration
before it, so the row knows when it last forgot one, at no cost in memory. Lesson: a bounded memory
of requests needs a rule for what has fallen out of it.

**USER_UNKNOWN for a change that had happened** (13 of 3,000). The first copy of a ULR took effect,
the subscriber was deleted, and the repeat was refused. The client withdrew only BUSY after an
abandoned attempt; now it withdraws every refusal of a write.

**A foreign log segment was vouched for** (1 of 8,000). A disk was emptied and recovered, and then
its only segment was replaced by the longer one of the same name from before. The identity file
matched and the count was reached, so the node voted with an old log. Only a generation check
happened to stop it. The witness now holds the id of the newest segment. Lesson: an id for the disk
says nothing about its files.

**A snapshot was replayed under another life's log** (1 of 8,000). Batch numbers are used again after
a disk is emptied or put back. The node stopped on a gap in its log at every start, and with other
luck could have mixed two histories. A snapshot now names the segment in which it was taken.

**Repeated power losses emptied a partition at all three sites** (2 of 34,000, one of them with a
waiver). A recovering replica that heard of a generation above the one it was replacing took it for a
successor's, and dropped its data as moved if its site's other shards had not yet been heard. But the
generation was its own, which that peer had learned from the third. After a power loss everywhere all
three can do this. It now gives way only to a generation that its disk never took. Lesson: deleting
data needs positive evidence, and "not heard yet" is the normal state after a reboot. The bug needs
several shards a site, so more runs now have them.

**A moved replica fenced its successor** (1 of 34,000). The old node rebooted and asked for a new
generation, and a peer with an old disk granted it. That peer then ignored the real replica and never
finished its own recovery. A replica that is placed elsewhere now asks only once every other shard of
its site has said that it lacks the partition. The price is that it waits for a node that is down.

**An acknowledged PUR happened twice** (1 of 50,000). The agent repeated it through another site and
answered, the MME registered again, and then the first copy came out of a healed link and purged that
registration. Only ULRs have request ids, and provisioning has versions. For the other writes, such as
a change of profile, success after an abandoned attempt is now held until that attempt has expired.

**One crash spoiled a held vector** (1 of 55,000). A recovering lane repeats its command if the first
one's fate is unknown, and each copy raises the count of restarts. Two copies bring back the half of
the INDs whose last assignments the crash had lost. A lane whose own disk knows its last half now
always takes the other.

## False alarms in the checker

- A held vector seemed to be spoiled too early, in 1 seed of 90. When an agent fails over, the first
  site may still serve the attempt that was abandoned, and so give an IND to an MME that never sees
  it. An AIR that was slow, or was answered by another site, now counts as a possible unseen fetch.
- An MME gave a ULR up, succeeded with a new one and was cancelled, and then the first took effect
  within the half second that stragglers are allowed. The MME is registered and cancelled, as after
  any ULR in doubt.
- The same holds for a PUR: one that was held for 190 ms undid its own MME's next registration. This
  is a real limit, and not only a false alarm. The owner's knowledge of arrival times is too coarse to
  tell that case from a PUR sent right after the ULA, which must succeed.
- A node's clock jumped by 52 s, which ended its 30 s of refusing retransmissions that it does not
  remember, and one took effect a second time. That rule trusts clocks by design. In runs with jumps,
  each retransmission now also counts as a change in doubt.

## Mistakes in the simulator

Stalls that outlived the repair, drains whose undoing was lost, and restarts of added nodes that the
checker was not told of. Service was demanded while a resumed agent still held a dead link. A subscriber that an agent shed for flooding it counted against the promise
on splits. An MME whose ULR had failed was still expected to hold the newest profile.

## A weak spot that a planted bug showed

With 4 to 8 subscribers, a cancel without its deadline survived 1,500 seeds. Beliefs are judged when
all is quiet, and by then a later attach had always repaired the damage. Half the runs now drift
through 16 subscribers, so that each is left as it was at some moment of the faults, and a fault of
its own stalls what an agent writes to an MME.

## The first sweep of 100,000

One seed failed, 31953. A partition moved while links were being cut, its recovery command was applied twice, and the
new, empty lane came up on the half of the INDs that its predecessor had just used. The earlier fix for a doubled command
had covered only lanes that still had their disk. A recovery now reads the site's count of restarts through the owner
first, and ends on the other half however often its command is applied. Fix the kind, not the case.

## The second sweep, of 200,000

With that fix, seeds 1 to 200,000 ran 614 simulated hours, and five failed. Each was traced. None repeated an SQN or lost
an acknowledged change, and neither the checker nor the seeds were changed. The seeds hold for commit `5c952b2`.

| Seed | What happened | Verdict |
|---|---|---|
| 75844, 92609 | A node lost power while its agent was paused. The agent kept the dead link for its full 2 s, and in a split had nowhere else to ask. | A real kernel would reset that link at once, which the simulator does not model. The check allows 0.6 s. |
| 101253 | The owner's clock jumped 14 s. A ULR that the agent repeated after three later ones took effect a second time. | The rule on stragglers trusts the rate of clocks, as the promises say. |
| 120125 | A PUR whose connection was reset took effect 0.35 s later, after its MME's next ULR. The MME then missed a profile change. | The stated limit on requests in doubt. It is a wrong state all the same, and worth closing. |
| 186299 | A node was paused 0.4 ms after giving an IND, failed before it could flush, and was restarted twice. | The stated limit on held vectors. The checker measures the time to the crash, not to the pause. |

The PUR was then closed. The owner's marks are too coarse to date it, so the replica that takes it fills in the end of its own
log as the arrival, and a PUR that any registration has passed since is refused.

## A review of the excuses

Several checks had been relaxed after failures. Each was held against the design, and most excused more than it does.

| Excuse | What it let through | Now |
|---|---|---|
| Clock jumps | For the whole run: stragglers of an hour, every retransmission as a new ULR, and any wrong belief, even with no cancel sent. | Only the ULRs around a jump, by its length. A cancel must still arrive. |
| Waiting for dead links before demanding service, and 2.2 s of grace after a power loss | Any delay in noticing a reboot. It stood in for a kernel's reset (seeds 75844 and 92609). | A machine that is back resets what it does not know. Both are gone. |
| A held vector, within 2 s of a restart | 2 s in place of the promised 20 ms, and too little under a pause (186299). A lost disk was marked twice, so one alone counted as two restarts. | Each shard's flushes are followed, and restarts are counted once. |
| A shrunken window | Every split of half the runs went unchecked, the INDs of a lone site included. | One AIR at a time, of a subscriber that can have run out. |
| A shed AIR | The site was marked as disturbed, and stayed so until its next fault had ended. | That AIR alone, and only after a burst. |
| 100 ms on the way to an agent | Every ULR might straggle for 601 ms. | 501 ms, plus the stalls that were injected. |
| A late PUR | The checker still forgot the MME's belief, after the product had closed the case. | The ending compares each belief with the record. |
| The audit's card out of range | Any vector, however far ahead, while the card was below the import. | A card over Δ/2 behind the import, and a vector under Δ/2 above it. |

Two wrong guesses on the way. Telling the checker that the clients had stalled for the length of a jump made its clock run
backwards, and 40 of 600 seeds failed: the allowance belongs to the ULR, not to the history. And a flush that failed on a
full disk was at first counted as done (1 of 20,000).

Seed 101253 is now inside the excuse for jumps, and is not fixed. The owner dates a ULR by its own clock, so a jump can
make it forget that it has seen one.

**One lost disk spoiled a held vector** (20 of 3,800 seeds, once restarts were counted properly). A lane restarts, issues
on the other half of its INDs, and loses its disk before the log has heard of that restart. The recovery takes what it
believes is the other half. No fix keeps both promises, since a lane must issue in a split, so the promise now names the
case. The gauge `lanes_unreported` shows it, and the simulator excuses nothing else. Lesson: a count that is kept in the
log outlives a disk only once it is there.

## All of S6a and S6c

The checker's register knows one value, the MME. Bars, restrictions and message waiting interact, so they got a
sequential model, and a check that keeps every state that some order of the calls can reach.

| Option | Verdict |
|---|---|
| Compare only the final state | It misses a wrong SRR, and an alert that comes too early. |
| The model for every subscriber | Faults leave dozens of calls open on one subscriber, and the orders grow with their factorial. Not tried. |
| **Six subscribers of their own, with four calls undecided at most** | Chosen. On 6 cores, 20,000 seeds took 112 s before, and 8,000 took 67 s after. |

**A copy of a ULR was applied again** (4 of the first 8,000 seeds). A retransmission, or an agent's repeat, was recognised
as the latest ULR and then handled like a new one. It brought back an SMS registration that a NOR had removed, even after
the ULA, and alerted a centre that an RDR had just set waiting. A copy now only notes its connection. Lesson: a request is
idempotent only against the state that the checker can see.

## A sweep of 100,000 with the model

Two seeds failed, at commit `f13ec7a`. Both were bugs in the product, and each now has a test.

**A released replica served again** (47777). Its node stopped before it had heard of its successor, and the move was then
called off. Being in its proper place again, it skipped the silence that a replica keeps after a restart in mid-move. An
agent that had restarted too took its vectors, which were unique but far below those of the successor. It now keeps that
silence wherever it is placed. The silence ends after 1.5 s, so a site that stays cut off, with the successor down and its
agents restarted, can still issue stale vectors. Only a release that is written to disk would close that.

**A straggler undid a NOR** (99593). The rule on stragglers spared a ULR from the MME that was already registered, since
it takes nothing back. Held for over half a second, one restored an SMS registration that its MME had since removed. It is
now refused like any other. Within the half second that can still happen, as with any ULR in doubt, and the check on what
such an MME holds allows for it.

## The timer was the bug

The silence of 1.5 s above was a guess at how long a successor takes to be heard. The first repair kept a released replica silent
while it had no owner. Seed 16373 then had an owner in reach: the replica served again, on the half of the INDs that its
successor took next. It now stays silent until the log says that its move has ended, and no timer is left. Lesson: wait for the
fact, not for the time that the fact usually takes.

## What a reader found and the simulator did not

A model that had not written the code read it against RFC 6733 and the 3GPP clauses. The simulator's peers share our reading, and
its runs are short and small, so it had passed all of these:

| Fault | Now |
|---|---|
| A CLA with an error, such as 5012, settled the cancel | The cancel stays owed |
| The guard on retransmitted ULRs, 30 s, was shorter than a watchdog's failover | 70 s, and long runs last 85 s to cross it |
| A retransmitted PUR, NOR or RDR could undo a later registration | The same guard covers them |
| Notices for an absent MME filled the heap | [Off the heap](cancel-order.md#what-an-absent-mme-costs) |
| A waiver raised the epoch more than once | Once |
| A listener that had run out of descriptors spun | It backs off |

## Asking the leftover

Seed 56251 never recovered. An old disk had brought a long-moved replica back at one site, and power then failed everywhere. While a
replica asks for a generation it announces 0, so the leftover and the real one tied, and the other sites sent every request for a report
to the leftover. They rightly ignored its answers, for ever. A request now goes to every replica in the tie.

## Seeds that do not end

Three sweeps ended without a word, killed by the kernel at about 20 GB. In blocks of 5,000 seeds with 1 GB of heap, seeds 55,001 to
60,000 ran out of memory, and 50,001 to 55,000 had one thread left in `Explanations`, with 880,000 states. So at least there the
model's search is at fault, and not the product. Seeds 75,001 to
100,000 were in a killed sweep too, and then passed in blocks, so that kill may have had another cause.

## Bounding the model's search

Of seeds 50,001 to 60,000, 14 passed 30,000 states. Three did not end in 90 s: 50289, 52491 and 56093. Each is a long run in which
hardly a customer's call succeeds, and hundreds end in doubt. A doubt that has expired no longer counts among the four undecided
calls, but both its outcomes stay. The states are then a product: in 56093, of 21 sets of profiles, 4 lines, 9 attachments, 494 waiting
lists and 67 sets of answers, of which 852,619 had been reached.

| Option | Result |
|---|---|
| Dominance: keep the state that owes fewer alerts and allows more, and do not branch on a call that changes nothing | The first guess, and not enough. The three seeds still passed 100,000 states, and did not end in 60 s. Kept, as it shrinks the others. |
| A decision diagram over the parts of an account | Not built. It must know which parts each step reads. |
| Stop a customer's traffic when its states are many | Not built. It would avoid those runs, not check them. |
| **The likeliest 512 states, and a wider replay when none fits** | Chosen. The three seeds take 5 to 8 s each, and the 10,000 pass in 50 to 70 s on 8 cores. |

Leaving states out can only lose explanations, so a pass is as sure as before. A violation needs a search that left none out. In 50,000
seeds, 1,897 searches filled their 512 states, and two had to widen, both to 4,096. None was undecided. The cost is that a real bug
after a long outage may be reported as `Undecided`.

The old and new searches gave the same 7.6 million verdicts, 2.2 million of them against, on 200,000 random histories with wrong answers
mixed in and first widths of 1, 8 and 512. All 42 planted bugs are still caught.

## Two leftovers silence each other

Seed 126653, the one failure in 100,001 to 140,000, is a bug in the product. A partition moved from c-node1 to c-node2. Before the
old copy was dropped, a third node was added and given that partition, and power failed everywhere. Each copy is now placed elsewhere and
sees the other, so neither asks for a generation. The third node waits for a release, and the other two sites wait for site c, for ever.

Letting both ask is what the silence was there to prevent: a peer with an old disk would grant the leftover, and both could be dropped.
Starting the third node empty would throw the site's copy away. Such a copy now sends an ask that can never be granted. The report
shows the leftover that it has a successor, and a copy with an empty log gives way. We left one case as too rare: each start raised a
copy's own generation, so a second reboot could hide the successor. A reviewer reproduced it with three more lines. Such a copy now takes no generation
until it may really ask.

## An old waiver empties a good disk

Seed 395384 of `e1cb89d`, in a sweep of 200,000, lost acknowledged registrations. Site a had been waived, and had come back. With c down,
a and b committed. Then b returned on a disk from the time of the waiver, and a rebooted. Told by b that it was waived, a threw away the only
copy. One disk was lost, which the promise covers. A waiver now counts only if it is above the generation on the replica's own disk.

The bug was in the released code, and the earlier sweeps, of well over 300,000 seeds, had missed it. Every other use of a generation
already compared it. Lesson: after 100,000 clean seeds, run more.

Asked where else a waiver was believed or missed, a reviewer found the opposite fault. A disk from *before* a waiver, put back after its
site had returned, was told an ordinary generation, kept its void entries, and served without an acknowledged change. The test is now
whether a waiver's step lies between the disk's generation and the reported one.

Seed 241975 of that sweep failed the split check, and is a stated limit: a site restarted 25 times while a partition could commit nothing,
and its lane reached the ceiling. The checker excuses that only under shrunken windows, and was left as strict.

## An update that outlives a purge

In seed 564655 of a later sweep, an MME was left with an old bit rate. An IDR was stalled on its way, the phone was purged, the profile changed,
and the phone attached again. A purged subscriber is owed no new update, so the old one never ended, and nothing held the ULA back. Ending
it at the purge would change how entries are applied, and replicas of two releases would then differ. So a ULA now waits out a notice's
deadline whenever an update is still owed to its MME.

On `dc95553`, with all of these fixed, seeds 1 to 200,000 had one failure, 139941: the lane's ceiling again.

Seed 532558 failed the split check with one AIR shed. Its windows were of 35 SEQs, so many AIRs were waiting for the log, and the agent
took that for overload. The checker was left as strict.

## The audit's excuse for an AIR that failed over

The audit counted an AIR at its own site whenever another site served it, and at every site if it got no answer. The promise counts
only the sites that were tried. Time cannot tell them apart: one real failover took 81 ms, and a skipped site costs 60. But a site that
serves an AIR spends SEQs, so the audit now demands a gap that is large enough. In a lab run with 7 faults, 4,337 of 4,804 successive
fetches of a phone from one site had no gap, and none of 30,006 vectors was flagged. A restart's jump still hides the evidence.

## Release 0.5.0

Of 150,000 seeds, 35760 failed the split check. It was a fault of [admission](admission.md#calls-that-are-stuck-and-not-queued). With that mended, all 150,000 pass, and all 44 planted bugs are caught.

## Five seeds before 0.9.0

Each was replayed at its own commit, and passes there with the changes below.

| Seed | Commit | Cause | Change |
|---|---|---|---|
| 1830 | f4cdc283 | The product: [a recovery freed a slot](inds-in-the-log.md#a-merged-table-that-yielded-to-the-log) that it had merged. | The lane |
| 1597 | f4cdc283 | The checker. A damaged disk recovered beside reboots at both other sites, which counts as a loss, so a bar detached the phone as the manual says. | `Outages` counts that as a loss. |
| 1168 | f4cdc283 | The checker. Node b2 took 3 s to stop, heard of its suspension meanwhile, and so waited for its links after its start. | `Suspensions` |
| 731060 | cfe3eff4 | The same, for a replica that cuts had left behind. It was killed 0.45 s after it lost its last link, before it had been alone for a lease. | `Suspensions` |
| 20721 | With those changes | The checker. Slow links had left a replica behind for 1 s, which it does not announce, and it was then down for 1.3 s. The manual counts both towards its wait. | Time counts as downtime from an AIR that came beside a slow link, until the replica's next vector. |

We first blamed site c's restarts for 1168, and then excused any stop that outlasts the time to suspend. Seed 731060 had no stop. The rule is now that the replica has not served for that time, beside a stop, a cut or a long absence of the run's own making.

## Ten more, beside 5G and the comparisons

Each was replayed at its own commit.

| Seed | Commit | Cause | Change |
|---|---|---|---|
| 315 | bf3ee85a | The product. A stand-in stores an MME's slot before it answers, and did so for a resynchronisation that it then refused. A held vector thus went stale after four other MMEs had fetched. | It stores the slot only once it knows that it can issue. `StandInIndsTest` failed before. A call that is sent on while its slot is being stored still takes one. |
| 4160 | f70c2cec | The product. A suspended site heard that keys had changed up to entry 189. That was before finalizing, so nobody had a list, and the one disk in reach had lost its log's end. The site refused the whole partition, as [designed](bugs/returning-site-uses-old-keys.md), but against the fourth promise. | None. A cure needs the list on every node's disk. It is a known issue, and the checker does not excuse it. |
| 7853 | f70c2cec | The checker. A replica behind a round trip of 1.26 s sent its AIRs on. A cut then moved 160 calls to one link of 8 KiB, and the agent shed AIRs as overload, which the manual allows. | `SplitLimits` excuses that, only on a shrunken link that the run has slowed. The seed passes. |
| 7020 | f70c2cec | The checker. It demanded that the partition's own node stop as waived. That had handed the partition to its standby, which did stop. | It demands that of the node with the log. The seed passes. |
| 65 | a425c933, with `digest-skips-the-tables` | The checker. Slow links left a replica without a lease for 2.8 s before a restart, so it waited. The checker counted only from the first AIR of a lasting subscriber. | Any subscriber's AIR counts. The seed passes. |
| 101302 | 0f35cbaa | The simulated operator. He read the alarm of an odd replica only at the node to which it was to move, and so never had it rebuilt. | He reads every replica's. The seed passes. |
| 200417, 200437 | d673afce, before its last rebase | The model. An agent repeated an RDR, as it may. Since b31db047 a report is read as `ReportOfATry`, which the rule for repeats did not know. | The rule goes by the step that was sent. Both seeds pass. |
| 200169 | The same | The product. A leaving node was removed 30 ms after its last partition had left, and its sibling did not yet count it as empty. That one's disk was damaged 0.8 s later, during a further move, and the partition waited for good, with a line in the log that gives the remedy. | A node looks at its leaving siblings once more as a new file comes, and not only at its timer. `HastyRemovalTest` |
| 300587 | ed1db39b, before its last rebase | The model. A copy 92 ms old took the phone back, after three further registrations had pushed its key out. The promise states that limit. | Such a copy yields only by its age. The seed passes. |
| 2769 | fcb3af3f, with a later change of the 5G model | The checker. A site's only node was down for 7 s and waited for its links, which is [a known issue](flapping.md#the-floor-of-75-s) that the rule excuses. But a start in between had died at once, and so seemed to have ended alone. | Such a process ends as the one before it did. |

One false alarm is left, which we saw under a planted bug. A replica that has lagged says that it serves a round trip before it has its lease. If it is killed in between, the checker has forgotten the lag, and the node has not.

For 7853 we first asked that the link be slow at that moment. Its queue had just ended, and the messages on their way were still late.
