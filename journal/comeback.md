# Timing the return of every phone

## The problem

A rate of completed attaches does not say how long an outage lasts. A refusal costs a phone 10 s, and five cost it 12 minutes, so the last phone can be far later than the capacity explains.

## Choices

| Question | Choice | Why |
|---|---|---|
| What is "at once"? | Within 10 s | That is one period of T3411, so the retries begin evenly spread. In one instant they would stay in step, and the run would measure the length of a queue. |
| The waits of 12 minutes and two hours | Skipped and counted, while every phone that is away waits | The sites are idle then. The last 3 s are played. |
| The least time | The phones over the capacity for attaches alone | The benchmark's mix has AIRs and SRRs that a comeback lacks. |

## The first run

Six million phones, on 2 cores a site with a site dead, under the first version of the new admission. It was one run, with the capacity given and not searched for. Forty million have not been run.

| | |
|---|---|
| Most attaches in a second | 236,730 |
| The least that this allows | 25.3 s |
| Half had attached; 90%; the last | 29.0 s; 1,528 s; 1,540 s |
| Waits of 10 s; of 12 minutes | 17.7 million; 2.4 million |
| Violations | 0 |

The phones fell into step. By the fifth round, 1.6 million failed within one second, and the sites then had nothing to do for several. A likely cause is that an agent which has been calm holds the first
requests of a wave for up to 2 s and refuses the later ones at once, which shortens the wave in every round. That was not traced. The generator wrote such waves up to 0.74 s late at p99, so the run ranks nothing.
Real phones would be spread again by their radio, which the load does not model.
