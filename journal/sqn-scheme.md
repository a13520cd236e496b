# The SQN scheme

## Problem

Three sites must each authenticate any subscriber, in a split too, and no SQN may ever repeat. A SIM keeps the highest
SEQ for each of 32 INDs, refuses a jump above 2^28, and on an eSIM also refuses a SEQ that is 2^28 behind.

## Options

None of the losers was built: each fails on arithmetic, or on a promise.

| Option | Why not |
|---|---|
| One counter in the ownership log | 60 ms on every AIR, and no AIR at all at a site that is cut off. |
| A counter for each site, flushed before each answer | A slow disk delays every AIR. A restored disk repeats SQNs. |
| A clock | Safety would rest on the clock. At 1 tick a millisecond an idle card is out of range in three days. |
| One counter for all subscribers | At 60,000 AIR/s it uses an idle card's 2^28 in 75 minutes. |
| **Lanes with epochs** | Chosen. The usual AIR raises a counter in memory. |

## Choices made while building it

- **Lane data is a table of its own**, indexed by the subscriber's row number, and not part of the replicated row. It
  costs one more cache miss for each AIR. In return, installing a peer's state cannot touch a counter, and deleting a
  subscriber cannot lose one. Both are classic ways to repeat a window. Rows are never removed, so a row number means
  the same at every site.
- **A lane takes its epoch at its first AIR**, not at start-up. A process that crashes before it serves spends nothing
  of the cards' range. The first AIR of each partition waits for one flush.
- **An entry that a lane acts on is applied only when the replica's own disk says that it is committed.** The other way
  was a second, "safe" copy of each offset and epoch. A flag on the entry is less state, and costs provisioning at the
  owner one more flush. ULRs do not pay it.
- **The walk-up counter is not a SEQ.** The first idea was `walk = max(walk + 1, card + Δ/2)`. After a walk and then a
  SIM swap, that value can be more than Δ above the new card for ever. Instead the SEQ is `card + Δ/2`, rounded down to
  2^16, plus a count that only rises. The low bits make it unique, and the high bits follow whichever card is there.
- **MMEs get 13-bit ids in the slot table.** With a 16-bit hash, some pair among 200 MMEs collides with a chance of one
  in four. A 32-bit hash would have cost 20 more bytes for each subscriber.
- **A ring of ten slots that skips ahead after a crash** was considered in place of two halves of five. Each crash would
  use up slots, so an idle subscriber's protection would decay with restarts that never touched it. Halves do not decay.
  Their gap: an assignment lost in the last 20 ms before a crash is protected through that restart, but not the next.

## A shown bound that comes back

The API shows a bound some 278,000 SEQs above the next one, and a write took it for a used SQN. Five rounds of GET and PUT
raised a SEQ by 1,392,645, and an export followed by `import --update` did the same to everyone.

| Option | Why not |
|---|---|
| Ignore any SQN up to the bound | A real SQN from another HSS is usually below it, and would be issued again. |
| Ignore the bound itself | An export is stale after the next epoch. |
| Ignore the bound less any whole number of epochs | Two clusters loaded from one file show the same bounds. Carrying SQNs from one to the other would do nothing, and they would repeat. |
| A mark derived from the certificates or tokens | A cluster that is rebuilt from the same files would ignore its predecessor's export. |
| **A random mark in the low 16 bits of the shown SEQ** | Chosen. It adds up to 2^17 to a bound, also in a backup. |

The mark needs a register that is written once and dies with the cluster. A claim in the number directory, under a key that is
no number, is one, with no new format. The agent drops the SQN before it proposes the write, so logs replay as before. A real
SQN is mistaken for ours only if it has IND 31, a SEQ of 2^16 or more, the mark's 16 bits, and is not above the bound.
