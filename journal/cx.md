# Cx

## The SEQs of IMS vectors

A MAR stores the S-CSCF's name, so it goes through the log anyway. Only IND 31 was free.

| Option | Verdict |
|---|---|
| Give an S-CSCF one of its site's five INDs, as if it were an MME | Every change of S-CSCF would take a slot from an MME that holds vectors. The MAR would also need the lane's guards on keys, beside its entry. |
| A counter of its own on IND 31, as walks have | A card's age limit would refuse it after some recoveries, and backups, restores and waivers would each have to learn of it. |
| **The higher of the last IMS SEQ plus one and the start of the subscriber's window** | Chosen. Past half of the window, the same entry raises the offset. The SEQ thus stays below the bound that backups record, and every jump for lost history covers it, with no change to them. |

The replica that proposed the entry makes the vector as it applies it, so the keys are those of that point in the log. A MAR is therefore no `Request.Authenticate`, and needs no lease, detour or `VectorOrder`.
It does need a durable commit, since it may raise an offset, and it waits as a walk does until the log has covered a waiver. None of these options was measured; they differ in what they break.

A card that is more than Δ behind is not walked up on Cx. It cannot have reached the IMS without an LTE attach, which walks it.

## What the S-CSCF knows

| Option | Verdict |
|---|---|
| Each write (bar, keys, number, swap, profile, service) owes its own notice | Every future write would have to remember Cx. |
| **The row notes what the S-CSCF knows, and `review` compares** | Chosen. It runs after any put or deletion, in a sweep after any change to the catalogue, and before each MAR and SAR. The SIM swap needed no line. |

The price is a row of 32 bytes where 14 would hold the name, the state, the SEQ and the index: 1.3 GB against 0.6 GB for 40 million, by arithmetic. The table lies apart from the subscriber's row, and takes nothing until Cx writes.

An RTR must name the old identities, even after the subscriber and its service are deleted. The notice's topic holds the old number and the place of the domains in a list that only grows.

## RTRs

They use the notices of S6a. Unlike a cancel, an RTR is given up after three silences, since Kamailio never answers one for a user that it lacks.

The first draft owed an RTR by the state alone. That failed on paper: A is replaced by B, B de-registers, A sends a MAR and its debt is dropped, and B replaces it again. A is then merely authenticating, gets no RTR, and keeps its first registration. The row now has a bit for "may hold a profile".

### Repeats and returns

At first an S-CSCF whose RTR was on its way was refused, where a ULR waits. We thought a quick return rare. We also kept no route for an SAA, so no copy was final within 12 s of a MAR or SAR.
Each choice looked harmless alone. Together they sent an accepted RTR again 12.5 s later, and refused the S-CSCF meanwhile. Kamailio does not answer an RTR for a user that it lacks, so there the refusals would last for 12 s.

| Option | Verdict |
|---|---|
| Take any accepted RTR as final | The SAA of a refresh on another connection can arrive after it, and the S-CSCF then keeps the user for good. |
| Hold the first copy until the SAA is quiet | It sends one copy, but a bar would take 12 s. |
| **Keep the SAA's route in the row, as for a ULA** | Chosen, at 8 bytes a subscriber. An MAA gives the S-CSCF nothing to keep, so a MAR on another connection does not spoil the route. |

Two SAAs have no sure route, and their RTRs are still repeated: one that the agent holds back after a repeat, and one that a copy on another connection may share.

A MAR or SAR that meets a live RTR now waits for its end. A refresh does not: it was sent for the registration that the RTR ends, and could follow the new SIM's MAR.

## What the simulator found

Three of the first 150 seeds failed, and all three faults were the harness's.

- We took 5005 for a refusal without effect. A SAR had been seen, and got 5005 1.6 s after it was sent. An agent repeats a write whose answer is lost, and another S-CSCF's MAR can come between the two. We blamed the harness, and were wrong: [the repeats were at fault](sh.md#writes-that-an-agent-repeats).
- Cx traffic ran on while the run waited for recoveries, unlike all other traffic. With 3 or 5 retained entries, a follower did not catch up in 30 s of it.

## Filter criteria

They are XML text, checked against a schema when they are stored. A JSON form would have been a second language for what every vendor documents as XML. Peers send no XML on Cx.

## Since then

[Sh](sh.md) has the plumbing that the two now share, restoration, and the speed of both.
