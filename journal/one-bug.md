# One bug must not stop all three sites

## The problem

Three sites apply one log, any exception ended the process, and a restart replays the same entry. In 0.8.0 two API calls stopped two sites in that way.
Of eight public outages of subscriber databases that we read, several came from software that all sites share.

## A request that throws

Only an entry changes the replicated state, so a call that throws has changed nothing that the sites share. What else it can have touched:

| Touched | Why it may go on |
|---|---|
| The lane | A SEQ is spent before its vector is made, and only rises. An IND may have been given for nothing, as when an answer is lost. |
| A link's batch, with half a message | It is cut back to the last whole message. |
| A draft of a proposal | The next draft overwrites it. |
| A proposal that was made | It goes on, so a write is answered "fate unknown" and never "busy". |
| The log or the batch for the disk | That is shared machinery. A throw in there still ends the process. |

## An entry that throws

| Option | Verdict |
|---|---|
| Catch it and go on | Three half-changed states that are alike only if the bug is deterministic. No. |
| Restart the replica: new generation, recovery | A recovery needs both other sites. Beside a dead site, one fault would stop the partition for a minute or for good. |
| Skip the entry locally, and agree afterwards | Sites differ in between, and answer. No. |
| **Stop applying, go on storing and voting, rebuild only the state** | Chosen. The log, the vote and the lane were never in doubt. Any one site that can apply the entry carries the partition, even beside a dead site. |

The replica *halts*. It reads its checkpoint and records again, on the thread that writes checkpoints, into a second state that stops one entry short. That takes the doubtful one's place.
It is then like a replica with a stalled disk, and authenticates the other subscribers by the same rules.

## What is safe unasked

Setting an entry aside rewrites history from that entry on. Later entries are not independent of it: copies of notices are numbered in order, and evidence names those numbers.
So it needs [proof that no site has applied the entry](proof-before-a-verdict.md). Release 0.9.0 went by silence and suspension instead, and lost acknowledged changes. With the proof:

| Case | What happens |
|---|---|
| The entry names a subscriber | Set aside. |
| The entry names no subscriber, and nobody waits for its result: evidence on notices, INDs, a step of a sweep, a burial, a comparison | It is passed over, as a lost proposal is. The last three kinds then rest, since the next try would halt again. |
| Any other that names no subscriber | Only by the command. It is not kept: applied hours later, it could undo a newer change. |
| 16 are already set aside in the partition | Only by the command. |
| The cluster is below level 10 | Nothing may be written that the earlier release cannot read. It stays halted, and authenticates. |

The decision names its own place in the log, and is void elsewhere, so a copy that turns up under another owner decides nothing.

The subscriber's entries from the faulty one up to the decision are kept in the state, and later ones are refused. They are applied again only by `hss partition resume`, since each try in vain halts the partition again.

## What reads say of a subscriber that is set aside

A tester, a model, had one site apply and acknowledge a bar, and die. The others set it aside, and lists and backups showed the phone unbarred.

| Option | Verdict |
|---|---|
| Never decide beside a site that may have passed the entry | At first rejected, and [now the rule](proof-before-a-verdict.md). What 0.9.0 has set aside, or a waiver, can still hide an acknowledged change. |
| Refuse a read that would include the subscriber | One subscriber would stop all backups for the days until a release. |
| **Every answer names the partition's withheld subscribers** | Chosen. It needs no memory in a cursor, and also covers a new SIM that has no row. |

Lists, exports and the feed leave the row out. A backup keeps it with a mark, since its keys cannot be replaced, and a restore loses the last changes anyway.

The same tester found that one row whose reading throws stalled the feed and the continuous backup. Such a subscriber is withheld too, by an entry of its own.

- It is not set aside: a bug in a listing would then take up to 16 phones a partition off the network.
- Skipping the row with no entry would leave a cursor past a change that it never gets.
- The backup still gets its SEQ, which needs no index. A follower's report lets a raised card have vectors, so without that a restore could repeat SQNs.

Our first plan was that the entry which resumes a subscriber writes a feed event. But it would read the record that throws, and halt the partition. It only notes the IMSI and its own index, 16 bytes for good, and earlier cursors fall behind.

Another tester, a model, found that one such row stopped a whole restore, since a load repeats a row that is busy. Provisioning now gets a refusal of its own, which fails that row alone.

## Sites that halt at different entries

Two sites halt at an entry that the third applies, and that one halts at a later entry. Only a site that serves gives its state, so none went on.

The furthest replica's reloaded state is sound, but a state replaces a follower's log, and this one ends before entries that the follower has acknowledged. Keeping that suffix would be a second way to install a state.
Instead the sites that are behind say that they cannot apply the later entry either, which is true. The usual verdict follows, the furthest site serves, and the others take its state.
The price is that one subscriber is set aside whose entry two sites might have applied.

A tester, a model, broke that within ten minutes. The furthest site died after the verdict, and the others were restarted without the bug. They applied the later entry too, met its verdict, and had no state to go back to.
So a replica that tries its entry again halts once more before any later one that has a verdict.
Writing that showed an older flaw: the first halt's mark stays in the checkpoint, and stopped the reload after a second fault. A reload now passes a mark that has no verdict.

## Measured

One shard's share of the storm on one core a site: 45,000 AIRs, 18,750 ULRs and 7,500 SRRs a second, 5 million subscribers in 12 partitions, so each partition has its full size of 74 MB.
`hss lab poison` planted the fault, `hss subscriber cancel` set it off, and the failures were sorted by partition from `hss load --history`. One run each. No process ended, and no promise broke.

| Run | Stolen CPU | Its partition | Other partitions |
|---|---|---|---|
| All three sites throw; reading unpaced | 0.1% | AIRs again after 1.1 s, all else after 2.4 s; 4,175 requests failed | Only the 279 SRRs whose number lies in the halted partition failed. The p99 of AIRs rose to 290 ms for 2 s. |
| One site of three throws | 0.1% | No request of the load failed | None failed |
| Both sites beside a dead one throw; reading unpaced | 49% | Set aside after 5.8 s | The starved nodes fell into overload for 5 s, and each partition failed about 3,700 requests. |
| One site beside a dead one throws | 49% | ULRs and SRRs waited up to 2.7 s while the state was copied | None failed |
| Both sites beside a dead one throw; reading paced | 27% | AIRs again after 2.9 s, all else after 4.0 s; 12,340 requests failed | Only about 1,300 SRRs failed, as many as have their number in the halted partition. |

The third run shows the price of reading at full speed. The goal allows the partition 30 s and the others no failure, so the reading now takes 256 KB a tick.
The last run had less stolen from it, so it does not show how much the pace gains by itself.

With no fault, a request cost 7.4 µs both with and without the bulkheads and the halt, at 142,500 a second on one core a site beside a dead one. That is one pair of runs, with 31% and 44% of the CPU time stolen, so it rules out only a large cost.

## What the tests found

| Find | By | Cure |
|---|---|---|
| A kept ULR met a cancel on its way when it was resumed, was refused, and was dropped. It could also name an MME by a fingerprint that the partition had forgotten. | Seed 81 | It stays kept until it takes effect, and is kept with its MME's names. |
| A reply that came back from another site's replica threw outside any bulkhead. | Three seeds of 137 | Every reply has its own. |
| A halted follower stopped storing after one window, and after a restart could then not ask for the state. | Seed 2343 | From level 9 on it stores up to 256 windows. |
| The status called a halted partition ownerless, so `hss cluster finalize`, the way out at level 8, was refused. | A lab made by 0.8.1 | A halted replica's owner counts. |
| A burial that threw halted its partition until an operator came, though nobody waits for one. | A tester, a model | Burials and comparisons rest as sweeps do. |
| **SQNs repeated.** One site applied a new SIM, a raised SQN or a resynchronisation, gave vectors and died. The entry was set aside, and when it was resumed it opened the same SEQs again. | A tester, a model | In 0.9.0 each verdict took a step of 68 epochs, which [outran a restore](bugs/verdicts-outrun-a-restore.md). Now no such entry is set aside. |
| In an upgrade, one bug halted two sites at an entry that the old release passed, and the third at a later one. The advised `finalize` closed the rollback, which was the only way out. | A tester, a model | Finalizing is refused while a replica waits for another's state, or two have halted at different entries. |
| The verdict waited 1.5 s for the owner's own report to expire, since a halted replica applies none of its proposals. | A lab | Each has its own turn. |

One trap was seen in the design. An entry can send a cancel and then throw. The answer names that copy by a number which, once the entry is set aside, belongs to another subscriber's cancel.
At first a replica ignored evidence on those numbers. Now [no notice leaves before its entry has ended](bugs/faulty-entry-sends-its-cancel.md).

## What is left

- A bug in reading a snapshot ends the process as before, and so does one in copying a retiree that returns. One in writing a snapshot raises no alarm of its own: the log has the stack, and `bugs_contained_total` rises.
- While a replica cannot rebuild its state from its own disk, and no other site has one to give, its shard writes no checkpoints, so its log grows.
- A partition that waits refuses backups, since they need every partition.
