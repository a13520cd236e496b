# Each part of the state backs itself up

This is a design. None of it is built.

## Problem

A new piece of a subscriber's state must today be added by hand in up to eight places, and nothing fails if one is missed.

| Place | Lists |
|---|---|
| `Records.forBackup`, `debts` and `centresForBackup` | What a page has of a row |
| `subscribers.touch`, in each rule | When the follower reads the row again |
| `BackupScan` and `BackupWriter` | A frame for each kind |
| `BackupReader` | Which later frame cancels which earlier one |
| `PeerRestorer` | The calls of a restore, and their order |
| `ServiceLosses` and `ImsLosses` | What a restore to an earlier time takes from peers. They repeat the rules of a write. |
| `CancelRoutes`, and a record of the API | A call for each kind |
| `Parts` and `EpsChanges` | An entry for each kind |

Most notes named `bugs/restore-forgets-*` are one such miss. [A phone's last network](bugs/home-plmns-miss-attached-phones.md), which is one number, touched six of the eight.

## Design

`Part` gets two methods, and an id that never changes.

```java
/** Writes nothing if the part has nothing of this row. */
void export(int row, Section section, Encoder out);

/** Takes what any release has exported. */
Answer adopt(Applying entry, int row, Section section, Decoder in);
```

A row has three sections, since they age differently. The restore is written around that difference today, without naming it.

| Section | Holds | A restore takes it from |
|---|---|---|
| `WRITTEN` | What operators and servers wrote, such as Sh documents and the STN-SR | The time of `--until` |
| `PEERS` | What peers believe: serving nodes, owed requests and waiting centres | The folder's end, and only into a new cluster |
| `LOCATION` | The MME and the network | The same. It is apart since each ULR changes it, and must stay at 10 bytes. |

- **A backup** has a list of a part's id, a section and bytes for each row. The agent and the tools do not read those bytes. They keep the last of each, so no frame cancels another. A reader refuses an id that it does not know.
- **The subscriber's record** stays as it is. The restore must read its SQN, number and plan, and exports need it with no cluster.
- **A restore** has one entry, `Adopt`, with a row's record and sections. The parts take theirs in the order of `Parts.of`, so the order of `PeerRestorer`'s calls goes.
- **`--until`** adopts the row as it was at the end, and then applies the earlier record and `WRITTEN` as an ordinary write. The state machine then owes the CLRs, RTRs and PNRs itself, and `ServiceLosses` and `ImsLosses` go. Only rows that changed after that time are written twice.
- **The follower** is told by the tables. Each table of a part takes the listener that `NoticeTable.watchDebts` has, so no rule calls `touch`.
- **The feed** shows a part only by a view that the part declares, since its JSON is public and the bytes are not.
- **Earlier formats** are turned into sections by one package of readers.

## What keeps it whole

The methods alone only move the list. Two tests would make a miss fail.

1. After `RandomCommands`, export every row, adopt it into a new partition, and compare the answers to every query and the requests that are owed.
2. After each random entry, every row whose export has changed must have been touched.

A chunk kind that no export covers must be named in that test, with its reason, as the restoration data would be.

## Options

| Option | Verdict |
|---|---|
| Back up the snapshots' chunks | They go by row numbers and catalogue ids, so the new cluster would need the same partitions, and `--only` could not work. |
| One section a part | `--until` would take peers back in time, which [was a bug](bugs/restore-repeats-answered-rtrs.md). |
| Add each new thing to `ImsData` and `Debt` | It is what the serving nodes do. It needs no new frame or call, but the touch, and the losses of `--until`, stay by hand. |

## Why it waits

`Adopt` should be the same entry as a write that the state machine merges, which does not exist yet. Built now, it would be a second way to write a row, beside the bulk load that settles a restore's numbers and addresses.

The order would be: the two tests, on today's `Restores`; the tables' listener; `PEERS` and `LOCATION`, which need no change to writes; and last `WRITTEN` and `--until`. We have measured nothing.
