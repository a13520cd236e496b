# Bulk reads yield to attaches

On 0.7.0, with one core a site at a quarter of its capacity, 20 to 30% of attaches took over 100 ms while a backup or an export ran.
An attach needs 66 ms of that for the wide-area round trip. A backup asked for 32 pages at once, and an export ran 16 lists at once.

## Where the time goes

These are the threads' CPU times at the site that is asked, from `schedstat`, for 600,000 subscribers on an idle cluster with warm code.

| For 1,000 rows | Shard | Admin loop | HTTP thread | Collector |
|---|---|---|---|---|
| Backup | 0.5 ms | 0.15 ms | 0.25 ms, with encryption | Under 0.02 ms |
| Export | 0.9 ms, for two readings | 0.2 ms | 1.5 ms, mostly JSON | 0.04 ms |

So no page is dear, and neither encryption nor garbage matters: pauses were 3 to 30 ms. The harm comes from bursts. The shard took 32 pages in one turn,
and the other threads then competed with it for the core. A process's first backup also costs about 1 s in the compiler, and its first export 2 s.

## Options

The import's pacing did not fit. Its fixed rate is in the command, and `BulkLoad` narrows its lead on slow answers, but a fresh page's time is nearly all wide-area round trip.

These are single runs in one lab on three cores, of which site a had one to itself. It got 18,000 requests a second, and the API was called directly.
With no reader, 1.8% of attaches were late. Each cell has the late share and the duration.

| Gap between pages | Backup | Export | Idle backup | Idle export |
|---|---|---|---|---|
| 2 ms | 0%, 2.0 s | 32%, 3.8 s | 1.7 s | 2.7 s |
| 8 × a probe's mean wait | 0%, 2.8 s | 5.5%, 8.5 s, in a lab with almost no load | 1.9 s | 5.0 s |
| 32 × its excess over 0.5 ms, with cold code | 0.3%, 8.4 s | 2.1%, 22 s | 1.8 s | |
| **32 × its excess over 1 ms** | 0.2%, 4.4 s | 2.3%, 14.7 s | 1.8 s | 9.4 s |

- Spacing alone cures a warm backup at this load, but not an export, which fills the core.
- The mean wait was a wrong guess. It is 0.2 ms when idle and only 0.3 to 1 ms under load, so a factor that protects attaches would slow an idle backup. The excess separates the two, and ignores the way from a separate agent to its node.
- One page at a time was not built. At 60 ms a round trip, it reads 16,000 rows a second, a twentieth of 0.7.0's rate.
- One fresh read followed by local ones was not built either. A replica can change or restart between them, and the backup would then lack acknowledged changes.

`ReadPace` has the rule. After these runs, its mean became the gap itself, which forgets more slowly, and a list now waits before its second reading too.
The probe is a local scan past the partition's end, which 0.7.0 answers with an empty page, so no message has changed.

## Against 0.7.0

Each site had one core, with a million subscribers and 47,500 requests a second in all. Each run had a new lab, and used the commands. The new release ran first, and then they alternated.
Seconds in which the host stalled are left out. Other work shared the disk. No attach failed, and the checks of SQNs, routes and cancels found nothing.

| | 0.7.0 | Now |
|---|---|---|
| Late, with no reader | 0, 2.2, 1.4% | 3.9 (a noisy host), 0, 0% |
| Late, during two backups | 9.7, 40.9, 11.1% | 0.4, 0.6, 0.6% |
| The same, at the agent's site | 23, 54, 25% | 0.6, 1.4, 1.2% |
| The first backup took | 5.7, 6.1, 6.3 s | 23.8, 17.3, 18.2 s |
| The second took | 5.2, 6.4, 5.5 s | 14.9, 9.6, 10.2 s |
| An idle cluster's took | 3.7, 4.2, 4.2 s | 4.9, 5.5, 5.3 s |
| Late, during the first export | 20.7, 60.1, 23.4% | 2.8, 1.5, 1.4% |
| It took | 11.1, 15.1, 10.7 s | 34.0, 37.7, 34.6 s |
| Late, during a second export | 5.7, 19.2, 11.2% | Not run, 18.4, 8.8% |

A backup meets the goal of 1%, and takes 30% longer on an idle cluster of this size. An export misses it. The first one's late attaches come mostly in its first
12 s, while the JSON code is compiled, and a list renders 2,000 rows in one piece, which no gap can divide.

The second export's late attaches are unexplained. They came in bursts, with waits of up to 1 s, and at all sites alike, which suggests the shared disk or the generator's cores.
But a control of 100 s with no reader had no such burst, and under 0.1% were late. Nor had a fourth run of two exports, in which 2.4% and then 0.7% were late.

A new agent before 0.7.0's nodes made a backup, an export and an audit of 200,000 subscribers. With the final rule, audits, `--local` and the mending of numbers were not timed under load.

## Smaller pieces

The servers now [compile in smaller pieces](slow-nodes.md). In one run of the same lab, 1.2% of attaches were then late during two exports, nearly all in the first. With pages of 1,000 rows in place of 2,000, one more run had 0.5%, and 1.1% at the agent's site.

## Beside the storm

One core a site carried a quarter of the storm, with three million subscribers. In two runs, 8 and 7% of attaches were late during a process's first export, 4 and 2% during its second, and under 1% with none. None failed.
We suspected the command, which shared its cores with the delay proxy, so the second run gave it idle time alone. That did not cure it. The node's collections came every 2 s in place of every 12, and took 6 to 38 ms. That is the next thing to try.

## An export's garbage

A list read each page twice, encoded it twice to learn its size, and rendered it through a string. Up to 16 pages also waited for their turn after they had been read, and outlived collections.
A page of one partition now waits first, is read once, and is rendered straight into bytes. These are two exports of two million subscribers from an idle lab, on crowded cores. The files had the same IMSIs and numbers.

| At the node that is asked | Before | Now |
|---|---|---|
| Collections | 26, 26 | 12, 11 |
| Garbage for a row, KB | 4.9 | 2.2 |
| CPU s, its idling included | 20.9, 15.7 | 21.9, 12.1 |
| The export took, s | 49, 44 | 40, 30 |

A process's first export is no cheaper. In a profile of the old code's first 30 s, the compilers took 2.7 s beside its own 3.4, and on one core no pace keeps them from the shard.
The floor is a backup's cost, which was [a third of an export's](#where-the-time-goes). An export would have to read a binary stream without keys, which the API lacks.
