# The round trips of a write

## Problem

A PUT of a new subscriber took 251 ms, which is four wide-area round trips. The route read the record to test `If-Match`, the client read it again for its
version, claimed the number, and put. A change of a stored subscriber then also waited for the third site.

## Options

| Option | Verdict |
|---|---|
| Hand the route's read to the client | Saves one round trip, and needs a second way into every write. |
| **Both read the nearest copy first** | Chosen. A put names the version and the record that it rests on, so a stale read costs only a second try. A refusal is always confirmed through the owner. |
| **Skip the claim where the record has the number already** | Chosen. A rival must first disown the record, which fails while it has the number. The nearest directory is still asked, so a write goes on mending a claim that a waiver has lost. |
| Claim and put at once | Not built. The put could win where the claim loses, and the number would have two holders. |
| Answer before the third site has the change | Not built. An AIR there could then use old keys after the answer. |

## Result

Medians of 21 calls, in ms, in three runs on two idle labs side by side. A round trip is 60 ms.

| | Before | After |
|---|---|---|
| PUT of a new subscriber | 256, 256, 260 | 135, 132, 139 |
| PATCH of a bar | 364, 367, 366 | 183, 183, 177 |
| PATCH of a number | 376, 366, 376 | 249, 243, 251 |
| PUT with keys, over a stored subscriber | 428, 420, 431 | 239, 239, 237 |
| DELETE | 297, 303, 298 | 236, 235, 232 |

A new subscriber meets the goal of two round trips. The others miss it. They are stored at two sites after one round trip, or two with a new number, and
the rest is the wait to hear that the third site has them. That news rides on heartbeats, by way of the owner.

One trap showed on the way. A write that loses a race counts as arriving anew, and knew a race by a version that differed from the last that it had read. A near copy
can be behind an earlier read, so only a higher version counts now.
