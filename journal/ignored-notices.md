# An RTR that is never answered

**Problem.** Kamailio 5.6 is silent about an RTR for a user that it lacks. A hung S-CSCF, a lost copy and a relay without a way look the same.
0.8.0 gave an RTR up after three silences, which [left barred users registered](bugs/rtr-is-given-up.md), and until then [held the phone back](bugs/batch-of-bars-locks-phones-out.md).

**Choice.** Those are two questions. Silence now ends only the phone's wait, and never the debt.

| Option | Verdict |
|---|---|
| Count a silence only if the S-CSCF has since answered a watchdog | One that sheds load answers watchdogs too. |
| Give up after the longest registration | An unregistered user's profile has no such bound. |
| Hold the phone back until the answer | At Kamailio, that is for good. |
| Let an ignored PPR give way to an RTR, as an IDR does to a CLR | Each edit of a service would de-register every phone at Kamailio. |
| Keep the debt, repeat it seldom, and send it once more ahead of the next MAA | Chosen. |

**Cost.** At Kamailio, a PPR stays owed for as long as its registration lasts, and the RTR of a user that never returns there stays for good. Each takes 48 bytes and a record on the heap, and counts towards `NOTICE_BACKLOG`.
An S-CSCF that loses every copy, the one ahead of the MAA included, keeps the old contact beside the new. No answer tells it from Kamailio.

**What failed.** At first the pauses grew at once, from 64 s. A seed then had an RTR still owed 30 s after its faults had ended, so they now stay short for ten minutes.
With short pauses, copies that took the routes in turn held the next SAR back most of the time. So an ignored notice keeps to the route and the site of the last SAA, while those last.
