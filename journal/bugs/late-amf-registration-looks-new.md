# A late registration of an AMF looks new

**Found by** reading the front end while [the load's AMFs](../five-g-load.md) were written, and then shown with curl and by that load on real processes.

**How it showed.** A phone left an AMF whose registration was held up, and registered elsewhere. The old request then took it back, and the right AMF was told to drop it.
With one site at a time paused for 2 to 4.5 s, 25 s of 150 journeys a second had 18 wrong reads, and left three AMFs serving phones that were registered elsewhere.

**Causes.** There were two. The simulator begins behind both, since it gives each call its age.

| Cause | With curl | Now |
|---|---|---|
| HTTP/2 dated a request by its reading. One with no timestamp that had lain in a paused agent's socket was prompt. | 3 of 3 took the phone back after a pause of 2.5 s, and the control without a pause did not. | Each connection has Diameter's `ArrivalClock`. A write is as old as the greater of that wait and its timestamp's age. |
| `Senders` took a sender's least lag for its clock's offset. An agent that had only had its late copies, as after a failover, learned their lateness. | Of three copies that were 3 s old, the first yielded, and the others took their phones. | A lag that a copy can have, which is 0 to 70 s, is never an offset. |

| Option | Verdict |
|---|---|
| Believe an offset once it has lasted for a minute | An agent that hears from an AMF only in failovers would still learn the wrong one. |
| Share offsets among agents | It needs messages, and the one that knows has just died. |
| Never correct a slow clock | With a clock that is hours slow, no phone could move within 70 s of its last registration. |
| Count the socket's wait against deadlines too | The clock overstates under a backlog, which would shed vectors that can be served. An overstated age only makes a quick second move yield. |

**Cost.** An AMF whose clock is 5 s slow cannot take a phone that has registered elsewhere in the last 5 s. The phone tries again.

**Test.** `UecmTest.lateCopiesAreNotTakenForASlowClock`, and `SbiTest.whatWaitedInAStallIsAsOldAsThat`.

A copy of over 70 s was refused, but then taught an offset by which its own repeat looked new. Such a lag now counts only once timestamps that are a second apart have had it, which neither a repeat nor a draining queue gives.

**State.** Fixed. A clock that is fast can still be learned wrongly from copies, and the promises say so.
