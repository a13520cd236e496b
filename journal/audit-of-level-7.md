# The audit of level 7

An independent tester, a model, held the changes since 0.7.0 against the manual, on real processes. No run had a wrong answer, a repeated SQN or a lost change. Every violation was a failed request.

## The promises

[The audit](../verify/audit/coverage.md) already had the four promises and most of the manual. These are new, and each catches a doctored record.

| Promise | Doctored records |
|---|---|
| All promises hold between two releases and through finalizing, which is refused while a process is behind | Those of the old checks, and a status that is not finalized |
| A write that was held up undoes no later one | 1 |
| A report that names a former MME sets no flag, and one that names the present MME is believed unless it has seen the phone again. Each alert comes twice. | 6 |
| Numbers are in doubt only after a lost disk, the doubt ends by itself, and it refuses only new and unknown numbers | 5 |
| An overload is shed by refusals, first of the heaviest senders | 3 |

Not checked: memory images, a waiver that loses changes, the waiver of a site's own lost disk, and the audit with separate agents.

## The runs

The audit wants 13 cores. These runs had 3 to 9 of a shared machine, 0.3 to 0.5 of its traffic, and 1,500 to 3,000 background requests a second. Each ends with a lost site.
Nearly all failed requests went to a site that was down or alone, or to the last one left.

| Commit | Cores | Faults | Failed first transmissions | Failed HTTP calls | Failed in the background | Violations |
|---|---|---|---|---|---|---|
| b5528484 | 3 | Kill, pause, split, wipe, reboot of all, waiver, suspended site | 17,123 of 210,111 | 23,997 of 56,342 | 83,822 | 1 |
| 850d3543 | 3, then 6 | Upgrade with split, pause, kill, waiver; a reboot in finalizing; wipe, late writes | 11,249 of 441,759 | 3,333 of 77,317 | 9,469 | 11 |
| 4ee16900 | 6 | Late writes, old disk, stall and kill, wipe and crash, waiver, overload | 13,168 of 228,321 | 10,170 of 48,957 | 53,261 | 2 |
| 4ee16900 | 6 | Upgrade with reboot, pause, splits; finalizing without a site; stall and kill, old disk | 16,570 of 370,234 | 2,603 of 62,172 | 1,741 | 1 |
| dbe13394 | 9 | Upgrade with splits, kills, pause, wipe; a reboot in finalizing; reboot of all, waiver, overload, late writes | 15,484 of 461,996 | 15,920 of 94,062 | 66,905 | 2 |
| fd7ef33f | 9 | Wipe, overload, late writes, pause, split | 3,760 of 118,050 | 2,417 of 22,595 | 222 | 0 |

| Violations | What the record shows | Cause, as inferred |
|---|---|---|
| 11 in rolling restarts | The three cores were 100% busy, and AIRs took up to 0.66 s. On 9 cores, five restarts failed none of 150,635 requests. | [Starved processes](bugs/starved-processes-fail-requests.md) |
| 3 PATCHes got 503, two with no fault | Each overlapped another, and took a second | Starved processes, and the new rule below |
| A PUR got 3004 in a rolling restart | It left 28 ms before its MME's ULA from another site | [A PUR yields](bugs/pur-yields-with-no-fault.md). Its mark needs 0.6 s, this took 0.55 s, and the mark was not widened. |
| 2 AIRs got 4181 as a split moved | Their site had just been alone. One was for a new subscriber, and one for a card that the audit moves ahead. | [A returning site](bugs/returning-site-refuses-for-a-moment.md) |

Another 71 refusals were marked as [a lost cancel's](bugs/cancel-of-unknown-fate.md). Of about 248,000 requests in calm times, only those two PATCHes failed unmarked.
The three floods of 400,000 requests a second had 46%, 24% and 0.8% of failures, and the audit's light MMEs 10 of 2,813, none and none. The generator shared the cores, so those rank nothing.

`hss lab chaos` passed twice in each shape, for 4 or 5 minutes on 3 cores, which it called starved. The two runs with a report failed 13,672 of 218,798 requests, and 16,999 of 218,689 with separate agents.
All but about ten of those ended while two sites were down or a site was alone, and none before the first fault or after the last.

## What is new

**A race has little slack.** A write that loses a race must learn of it within 0.5 s, or it yields. A lone PATCH takes 0.36 s. On idle cores, none of 1,820 writes in races of two, three and eight was refused.
On starved ones, 8 of 80 overlapping pairs lost one. Level 6 refuses none for that.

**A write can yield to an earlier one.** In faults, three slow writes got the 503 of a late write, though the last other write had been acknowledged 0.09 to 0.16 s before they were sent. Nothing was stored, and this was not traced.

## The tester's own mistakes

I demanded that `hss status` exit 0 after finalizing, but the audit's own MME raises NOTICES_REFUSED. And 15 stories seemed to take a phone back, when the copy of a report named a former MME and succeeded.
That sets no flag, so the product was right, and the check and one row of the manual were corrected. The table leaves both out.
