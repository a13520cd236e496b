# The replicated state as a module, with parts and levels

**Problem.** `node.state` was one package of 41 classes. It mixed the replicated state with the replica's clock and proposals, and S6a's rules with the tables that any application needs.
Every rule took `long index, Horizons horizons, int site`. A release's rules were a boolean in each entry's flags, of which one bit was left, and each new boolean of a request took a new tag.

**What was built.** `core/state` has no clock and no `Replica`, and `ArchitectureTest` holds it to that.

| Package | Holds |
|---|---|
| `state` | The machine, the codec of commands, the common chunks, and the registry `Parts` |
| `entry` | `Command`, `EntryTimes`, and `Applying`, one reused object in place of those three parameters |
| `table`, `notice` | What all applications share |
| `part` | `Part`, `Chunks` and `Changes` |
| `eps` | The rules of S6a and S6c |

The simulator's fingerprints, which cover the time of every event and the bytes of every message, were the same on 300 seeds before and after.

## Choices

| Question | Options | Chosen, and why |
|---|---|---|
| How a change finds its part | Ask each part in turn; a column of `Operation`; a sealed interface for each part | The interface. Only with it does a new change fail to compile until its part has a rule and a layout. It costs four lines in `Parts`, not one. |
| Where `Provisioner` goes | The machinery; `eps` | `eps`. A put can be refused for lack of room for cancels, so it cannot be an event that `eps` merely hears. Other parts hear of it through `Changes`. |
| How the level rises | A command of its own; the owner's stamp in the last flag bit; a mark by the proposer | The mark. The proposer encodes the command, and may lag behind the owner, so the entry must say which layout it has in any case. Any marked entry then raises the level, and an idle partition needs only an empty sweep. |
| Where the mark goes | The last flag bit; a byte before the tag | The byte. 0.7.0 ignores that bit, and would apply the entry by its own rules. It stops at a tag that it does not know. The byte also leaves room for 120 more levels. It adds one byte to each entry. |

My first plan had a `RaiseLevel` command. It left a window in which an agent at level 7 met a partition at 6, also in a new cluster.

## What did not come apart

- The snapshot's head has the profiles and both catalogues behind the common fields. That format is frozen, so `CommonChunks` calls `eps` for them by name.
- A subscriber's row has `eps`'s columns beside the common ones. A later part gets a table of its own, by row, as `LastWrites` has.
- The rules of old releases are still tests of `entry.since(...)` inside today's rules. Copies of the old rules would have doubled the code that they touch.
- `Unlocated` keeps its four bit sets. I had expected five or six states for an enum. But 3,000 runs of 300 random commands reached 14 of the 16 combinations, by 68 transitions,
  and a snapshot at level 6 must tell them all apart. They are four facts about a row, not one state.
- `Changes` has one method, and one listener: the index of the last change of keys. An archive will also need each entry's bytes, and word of a snapshot.
