# A swap that is all or nothing

Release 0.9.0 has replaced this design by [logged intents](writes-as-intents.md).

## Problem

In [the first design](sim-swap.md) a swap's steps belonged to its caller, and other writes landed between them. Testers lost [bars of the old SIM](bugs/swap-loses-a-bar.md)
and [of the new one](bugs/repeated-swap-undoes-changes.md), and [a refused swap changed things](bugs/refused-swap-has-effects.md).

## Options

| Option | Verdict |
|---|---|
| New log entries that lock both rows | They need a new feature level. Until an upgrade is finalized, swaps would be refused, or the old code kept beside the new. |
| Refuse every write during a swap | A bar must work. And a refused write that is repeated lands on the dead SIM. |
| Send a write of the old SIM on to the new one | Two writes with one ETag would both win. |
| **Reserve the new SIM, decide at the old one, and let everybody finish** | Chosen. Each step is a put on a version, so no format changes. |

## The rules

The reservation is the old IMSI, in the column where an old SIM has its successor. An active or stock SIM had no use for it. Agents leave it out of answers, the feed and backups.

A caller reads the old SIM's version, reserves, and marks the old SIM on that version. Whoever releases a reservation reads the new SIM's version, raises the old SIM's, and releases on the version read.
So one of the two fails, as with a number's claim. A reservation whose caller has died shows nowhere, and the next write to that SIM releases it.

After the mark, the swap only goes forward. A write that meets it finishes it first, so nothing but the swap writes the new SIM, and the copy can be repeated.
That is how a change of the old SIM travels: it voids the last step, and the next attempt copies again. Repository data is copied once, since servers write to the new SIM as soon as it serves.

We first wanted to keep calling a swap off. Between the release and the old SIM's return, a repeat could reserve again, and a third party could not tell whether that repeat had
renewed the mark. So a swap without a reservation is never resumed: it is undone, unless the service has moved, and its repeat begins anew.

An owner that has had a swapping SIM for 8 s asks an agent to finish. That agent leaves swaps without a reservation alone, since a restore writes such rows in several passes.

A write that waits for a swap is over half a second old, and would yield to the swap's own steps. All swaps therefore share one writer's number, and from level 8 a write that met a swap in time does not yield to it.

## Costs

- Two more writes and a few more reads for each swap, and two more lines in the feed that change nothing.
  In a lab a swap at first took 2.9 to 3.2 s, so its pauses now run beside its calls.
- A write that meets a swap waits for up to two pauses of 0.55 s, and the swap's round trips.
- A decided swap cannot be called off.
- An agent of 0.8.0 shows a reservation as `swappedTo` on the new SIM, also in its backups. The restore of 0.8.0 refuses such a row if it is active; this release's takes it.

## Checks

`AtomicSwapTest` sends swaps, repeats, rival swaps, bars, plans and deletions at random moments, and restarts agents. It then searches for an order in which `SwapModel` gives the same records.
