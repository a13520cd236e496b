# A backup of one moment, across 256 logs

## Problem

A SIM swap writes the old SIM, then the new one, then the old one again, and they lie in different partitions. A backup read each row once, up to 70 minutes apart, and
so [held halves of swaps](bugs/backup-tears-a-swap.md). Rows keep no earlier versions, so nobody can read them as of one index.

Reading the changed rows again only shrinks the window. That second reading is itself spread over a round trip or more.

## Options

| Option | Verdict |
|---|---|
| Find the old SIMs that were written meanwhile, and read each again and then its successor | It needs no clock, and was our first plan. But a script that deletes the old SIM at once erases the link. In a chain, the SIM that is read again may just have got its service from one whose partition was already searched. Repeating until nothing linked has changed need never end. |
| Let both SIMs remember the swap, and mend the pair at the restore | The same deletion loses the number. Every row grows, and each reader of an export would need the rule. |
| Hold writes back while the last reading runs | Exact, but it takes an entry in every log, and stops provisioning whenever a continuous backup makes a restore point. |
| **Make the swap slower than the reading** | Chosen. |

## The rule

After its scan, a backup reads *rounds*: it asks all partitions at once for the rows that have changed since the last round. It ends with a round that was complete
and took at most 0.5 s (260 ms and four round trips), or in which no partition has applied a step of a swap since the last round. A swap waits 0.55 s before it gives the new SIM its service, and so does any write that
takes the old SIM out of its swap, whoever sends it. The swap waits once more before it answers. We first left that out, and a round then held the first step of a chain's next swap without the last step of the one before.

If a round finds a step, that step was committed before the round ended. The step before it was then committed before the round began, and a fresh read has it too. The rule never looks
at what a row holds, so chains, deletions, call-offs and swaps without a number need no case of their own. It is Spanner's commit wait, with durations in place of times of day.

Each such round is also a point to which a continuous backup can be restored.

## Costs

- A swap takes 1.65 s longer. The new SIM works 0.55 s later.
- It trusts two monotonic clocks to run at rates within 10%, as the lease on keys trusts them. If a machine's clock stands still during the last round, a swap can be torn as before. No SQN depends on it.
- While rounds take over 0.5 s and find steps of swaps, [new swaps wait](bugs/backup-never-ends-behind-slow-links.md) for a few seconds.
- An export from the cluster keeps its rows in a temporary file until it knows which count. As JSON, that took 300,000 rows from 7.0 to 10.9 s of the command's CPU. As CSV, it takes 8.3 s against 7.2.
- A site that is alone can run no round. So `--local` [mends halves of swaps](bugs/local-backup-holds-half-a-swap.md) in another way.

## Checks

`SwapsBesideABackupTest` passes 30 numbers along 8 SIMs each on real processes, and half of the chains delete their old SIMs. It failed before the change.
`RoundsBesideSwapsTest` delays the reads of a simulated reader, and three planted bugs name it: one for each pause between steps, and one for the limit on a round.
