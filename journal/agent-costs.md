# The agent's share of the comeback

This follows [precedents and slots](flat-agent.md) and [held refusals](late-refusals.md).

## Problem

At full size the agent, its Diameter code and its client took 4.4 µs of an attach's 15.2, with 4.3 refusals and most of a cancel. The comeback needs every layer to lose a third.

## Methods

- **Two builds in one lab.** One core a site, 10 million subscribers and a dead site, on an AMD EPYC whose other cores were busy. Each live site has its own build, and is profiled for 15 s. Site b gets about a fifth more traffic, so figures are for each request.
- **Instructions**, counted by single-stepping [one thread alone](../experiments/agent-alone) through whole steps of 48 attaches, with a harness that makes its messages beforehand. The compiler's choices move the count by some percent.

## The result

Commit 34337ea0c beside the same with this page's changes alone, in two comebacks with the sides swapped. The figures are ns, from both runs together.

| | Before | After |
|---|---|---|
| A refusal, made, held and sent | 150 | 60 |
| An AIR's wait at its gate | 525 | 354 |
| Reading and starting an attach's two requests, and fetching their slots again | 1,280 | 692 |
| Their answers | 506 | 434 |
| A cancel and its answer, if the sites had half each | 818 | 513 |
| The rest | 365 | 203 |
| **An attach with 4.3 refusals and a cancel** | **4,140** | **2,450** |
| Its cryptography, which did not change | 647 | 652 |

The changed site attached 101,700 and 100,600 phones a second, and the other 64,500 and 63,300. That overstates the gain, since each also applies the other's ULRs.

In the mix at 9 times the peak, the agent's usual path took about 14% less. That is one run, corrected by one with the old build at both sites.

## Each change

These are samples of one run, old beside new, with several changes in each run. The noise is about 15%.

| Change | Samples |
|---|---|
| **A run of refusals is one answer and the words that differ** (`AnswerRun`). It is found column by column, queued once, and its connection is looked up once. | 967 to 384, for a fifth fewer |
| **Slots are given out in the order of their addresses**, with only the bytes that they need. The stack of free ones was soon shuffled, so each call touched another page, twice. | Starting and fetching: 779 to 554 |
| `HotSubscribers` counts 32 requests together while nobody is near the limit, and a queue tries the places that differed before. 50 million random requests got the same verdicts as before. | 328 to 258 |
| Requests that follow a waiting one wait by a glance, and a sender starts more than 4 in a row. | Gate, reading and the peer's layers: 1,299 to 1,066 |
| **A request is read by its shape.** The gist now steps into the two groups that have a subscriber's values, so no form walks AVPs. | With the row above, reading: 654 to 390 |
| A ULA's Subscription-Data is copied whole, and gets its number afterwards. | 703 to 537, for 8% fewer |
| Open requests lie in rows, in the order of their ids, and their waiters are fetched together. | Answers to cancels: 247 to 186. Sending them: 295 to 327. |

An attach with three quarters of a cancel took 14,100 instructions, and takes 11,600. With four refusals and a wait, it took 21,300 and takes 15,300.

With a sender's rows cut back to 4 calls, 40 simulator seeds have the same counts as before. With the longer rows, 200 seeds pass.

## The price

- A light MME's request waits for a round of the heavy ones, which is now up to half a window and was 4 calls for each.
- A request that lacks its connection's shape is stepped through and hashed, as behind a relay. That befalls a peer whose requests vary in the length of anything but the Session-Id.
- Behind four relays with 1,000 MMEs, the thread alone takes 1,700 ns a request, and took 1,610. The gist steps into groups, and slots in order are colder than a stack where a turn is short.

## What lost

| Idea | Why |
|---|---|
| One claim for a call's fields; digits and buckets without loops | They stay, but gained nothing that we could measure. |
| A shape as words and masks | 490 instructions, as many as before: the compiler's set-up of the loop alone is 150. Filling the holes and comparing once takes 300. |
| A shape for every precedent | Behind relays it was always cold, and cost 400 ns a request. Now only requests in a row make one. |
| Fetching a queue's block ahead of its writes; addressing a run's answers in the socket's buffer | About 20 samples each, which is noise. [The patch](../experiments/agent-alone/fetch-ahead.patch) applies to 5780df9ab. |
| `-XX:UseAVX=2`, default inlining, no unrolling | No difference in the thread alone. |
| Waiting in parsed form | Not built. A reload would have to turn each back into a request, and a glance spares the same second match. |
| Answers written in the socket's buffer | Not built. The copy costs the first touch of its target, which would stay. |

## What we got wrong

- We took the path for one of cache misses. In the thread alone it is 14,000 instructions, and no method has a tenth of them.
- Then we trusted the count too far. `InTurns`, which times builds in one process, shows **no gain** for direct peers without an overload, though they take a sixth fewer instructions. The lab shows one. We have not traced that.
- A run's first version lost a word of Session-Ids of 513 to 516 bytes. `GlanceTest` found it before it was merged.

## What stands in the way

**90% of the capacity's attaches at three times the capacity is not shown.** Our one run completed 67%, but the lab's capacity rose by a fifth meanwhile and its generator wrote a second late, so it ranks nothing.
Its nodes refused 415,000 requests a second each. Our own part of that was 92 ns each, or 4% of the core. By their bytes the kernel's part is about twice that, so those two leave about 88%.

What is left has no peak. A cancel goes to any connection, and meets about a dozen cold lines there, one after another. Fetching those with the batch's replies might spare 50 ns.
