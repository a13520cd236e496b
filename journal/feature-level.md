# Upgrading with no refused request

## Problem

Each release so far raised the wire version, so an upgrade was a split that moved from site to site. All sites refused ULRs and SRRs for 13 s or more, and for 30 s on a crowded machine.
Nothing could be rolled back, since a new release wrote its own headers at its first start.

Three things must hold while two releases run:

1. No message that 0.7.0 cannot read reaches it. A message may also come through the third site, which decodes and encodes it again.
2. No disk has anything that 0.7.0 cannot open. That includes an entry which is not committed yet, and a snapshot that another site has sent.
3. Both releases apply the log alike.

## Options

None of the first three was built. They were weighed on paper, against those three rules.

| Option | Why not |
|---|---|
| Each link speaks the highest version that both ends know, and each encoder asks its link | Two upgraded nodes would speak 7 before finalizing. Every relay and every write to the log would then have to strip what came in, or drop it. That is a rule for each field, and the sender cannot see the last hop. |
| An entry raises each partition's level, as in Kafka, and all else follows that | Kafka has one metadata log, and we have 256. The entry itself is the first thing that 0.7.0 cannot read, and it lies on a follower's disk before it is committed. So a round in which every node promises not to go back must come first. Links, headers and agents belong to no partition, and would need a second level anyway. |
| A key in the cluster file | 0.7.0 refuses unknown keys, and hosts get the file at different times. A host that was away would have the old one. |
| One level for each thread, which spreads like a Raft term | Chosen |

The last one is the "promise" round of the second, left to do the whole job. A thread that rises closes its links to older releases, announces the level ahead of all else on its other links, and puts it in its next header.
Links keep order, so whoever reads something of level 7 has risen already. That settles rules 1 and 2 for relays, snapshots and returning sites with no further code: it is one class of 75 lines, and one byte compared for each message.
It also leaves a developer one question, "is my own thread at 7?", and no decoder needs a level.

Rule 3 is the log's: each entry bears the level of its proposer, and a partition follows the highest that it has applied. A raising entry was planned first. With it, an agent at 7 could have met a partition at 6, and a new cluster would have begun at 6.

## What it costs

- **The level is catching.** One process at 7 finalizes all that it reaches, without the API's checks. So only two things raise it: the command, and the founding of a partition.
  The first guess was to start at 7 whenever `--create` is given. But that flag is harmless today on a node that joins a running cluster, and would then have shut every 0.7.0 process out. The level rises instead where a founding draws its id, which needs every site's word that it has no log.
- **The checks and the rise are two steps.** A host that is rolled back between them is shut out until it is upgraded again. Its disk is sound.
- **New kinds of message wait for finalizing,** even between two upgraded processes. Added fields do not, since 0.7.0 passes over them.

## A site that is down for weeks

Nobody can tell which release is on its hosts. Waiting for it would keep the fixes off for weeks, and ignoring whatever is silent would shut out a 0.7.0 site that had only lost its links for a minute.
So the command refuses and names what it does not hear, and the operator may repeat the names in `--without`. A process that is heard and old is never excused.
To the log, a site that is shut out is one that is cut off, so no new case arises there.

The transport learns of the level only when a core refuses a link. From then on that thread's hellos offer 7 alone, so that 0.7.0's own log says "upgrade the older process". Without that, it saw a link open and close with no reason.

## Guards

The simulator cannot run 0.7.0, so its "old" hosts are today's code that says 6. They would read anything. Three things stand in for the real release:

| Guard | Catches |
|---|---|
| `EarlierReader` has 0.7.0's lists of kinds and constants, and checks each message for an old host | A new kind that is sent too early |
| `RecordedMessagesTest`: 151 messages that 0.7.0 wrote | A changed layout |
| `RecordedLogsTest`: 8,530 entries of 14 logs, with 0.7.0's answers and the checksums of its snapshots, in 143 KB and 0.3 s | A rule or a chunk that leaks into level 6 |

The messages and logs were taken from 0.7.0's simulator, with a recorder patched into `Station`, `Neighbour` and `PartitionMachine`. The logs were picked from 400 seeds, until they held every pair of a command and an answer that occurred.
Loading 0.7.0's jars into the simulator would be stronger, but a checkout does not have them. `verify/releases/rolling.py` runs the real program instead.

## What it showed

`rolling.py` against the real 0.7.0: site a is upgraded, then all, then all are rolled back, and then upgraded and finalized. Every partition is written afresh at each stage. Each row is one run, with 30 ms between sites.

| Shape | Load a second | Cores | Failed | Longest wait |
|---|---|---|---|---|
| One node a site, 500,000 subscribers | 60,000 AIR, 25,000 ULR, 10,000 SRR | 12, with 0.9% stolen | 0 of 23.3 million | 377 ms |
| A node and a separate agent a site | 1,200, 500, 200 | 3 | 0 of 0.70 million | 332 ms |
| Two nodes a site | The same | 3 | 0 of 0.58 million | 440 ms |

- No promise broke. The level reached all three sites within 32 ms, and the command took 1.5 s with its JVM's start.
- A first run at the peak failed no request either, but does not count: its load ended before the last step did. The script checks for that.
- `hss load` plays its adversaries only in a second phase, so an attempt to add them to the script missed the upgrade. They were played by hand beside two upgraded sites and one of 0.7.0, and broke nothing.
- 2,500 simulated upgrades passed, with 8,600 rollbacks of a host, 1,445 finalizings, and 4,351 hosts shut out by one that came too early. Each of five planted bugs is caught by seed 8. Three of them, the early entry among them, stop a node at its own check that no replica is above its shard's level.
- All 400 recorded logs, 108,415 entries, gave 0.7.0's answers and snapshots.
