# S6a and S6c, read against the standards' text

## Problem

Up to release 0.6.0 the procedures rested on excerpts and memory. A review that had TS 29.272 V19.5.0 and TS 23.272 in hand found
about twenty wrong answers on a running cluster. We then read the HSS's clauses of both against the code. The text of TS 29.338's procedures was not found.
Most fixes were plain. These needed a choice.

## Which networks a peer may ask vectors for

5.2.3.1.3 demands a check of Origin-Realm against Visited-PLMN-Id, and gives no rule. Of four AIRs captured from real MMEs, none has a realm that names its PLMN:
two have `localdomain`, one has 724/000 and asks for 724/05, and one has 001/001 and asks for 505/93.

| Option | Verdict |
|---|---|
| The realm must name the PLMN | Refuses all four. |
| Check only where a list is configured | A wrong default with an option beside it. |
| Our own realm may ask for anything | Origin-Realm is only a claim, so any partner could make it. |
| **The names decide where they have the 3GPP form, and `plmns` overrides** | Chosen. A foreign host name outranks the realm, since the allow list checked the host. The last two captures need an entry in `homePlmns` or `plmns`. |

The first draft held a host without such names to the home networks. That refused the Open5GS captures, whose PLMN is not their IMSI's. Such a host is now trusted if the
allow list names it, and held to the home networks if it only comes through a relay.

## The registration for SMS

It was not stored, but worked out from the MME's number and the profile of the moment. So a profile that gained SMS registered an MME that had been told otherwise.

| Option | Verdict |
|---|---|
| Store the MME without its number | Each refusal needs room in the catalogue, which a sweep cannot wait for. Those MMEs' ULRs would also lose the short log entry. |
| End all registrations when the profile changes | Exact, but one entry writes every row, and a mistake that is undone at once costs every phone its texts. |
| **A bit in the row, set by the ULR or by the sweep that owes the IDR** | Chosen. The MME is told exactly what is stored. |

Rows of earlier releases can hold a number that was turned down. A profile that gains SMS is therefore read through once, unless the sweep of its loss is still under way.

5.2.1.1.3 registers only an MME that announces "SMS in MME". Programs that follow our manual send the number and no Supported-Features, so we take the request as the announcement,
unless the MME sends the list with that bit clear.

## A delivery report that is overtaken

[Earlier](late-reports.md) we left this race, and told centres to await each answer. The narrow cure, to alert a centre that was stored since its report arrived, makes each SRR for an absent phone a write,
and still misses a report that is delayed on its way to the agent. So a delivery now alerts every waiting centre, its own too. That costs one ALR and one SRR, and only when a centre delivers while it is on the list.

## End-to-End ids that come again

A row remembered its last three ids for ever, so an id that was used again was taken for a copy.

| Option | Verdict |
|---|---|
| Hash the Session-Id into the key | Needs no clock, but RFC 6733 defines a duplicate without it, and it costs every ULR a hash. |
| Expire at the 70 s that entries already carry | Free, but a copy between 70 s and 4 minutes could take a subscriber back. |
| **A horizon of its own** | Chosen. Two horizons became 32-bit distances, so an entry is no longer. |

What is left: the row has no index for its newest ULR apart from the registration's, which a purge, a NOR or a delivery also moves. After one of those, or in the 4 minutes after a new owner's process started,
a reused id still counts as a copy. The MME then gets 3002, or success if it is still the registered one, and its next ULR has another id.

## Overload reports under one name

An MME keeps one report for our name, the one with the highest number. With the time of day as the number, an agent that had recovered ended another's report.

| Option | Verdict |
|---|---|
| Peer reports (RFC 8581) | Made for this, but an MME must ask for them. |
| Agents agree through the nodes | New messages, which are needed most in a split or an overload. |
| **Number = milliseconds + 25 × percent** | Chosen. A report yields only to one that is at most 10 points lower. In return it can fall by only 40 points a second. |

## ULA-Flags in a refusal

The Open5GS MME drops a ULA without ULA-Flags. Table 5.2.1.1.1/2 allows that AVP only with DIAMETER_SUCCESS. Its source also shows that it would next drop the answer for lack of Subscription-Data,
with an AMBR and an APN. So breaking the standard would gain nothing, and refusals stay as they are.
