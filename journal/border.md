# The border: what a partner's relay or HSS may speak for

An independent tester, a model, showed three holes in 0.7.0. A partner's MME registered a phone that may not roam, by stating our network in its ULR. A relay that was limited to
208/01 got home vectors under a home MME's name. And while a home MME was away, its IDRs left by that relay. A fourth came from reading: one partner's HSS could cancel another's visitors.

Two of the tester's scripts never loaded the limit that they meant to try. They paste the manual's form of an entry into a lab's file, whose lists were not indented, so the file
was invalid and the agents kept the old one. The holes were real all the same: a host's own entry replaced its relay's, and no notice looked at networks. A lab's peers are now indented as in the manual.

## Hosts behind a relay

| Option | Verdict |
|---|---|
| Check each AIR and ULR against both entries | Not enough. A PUR or NOR names no network, and any request under a home MME's name draws that MME's notices to the relay. |
| A flag, `external`, on the relay | Every file would stay open until somebody set it, though `plmns` already says what the operator means. |
| **Decide by the name whether the relay may stand for the host at all** | Chosen. One answer serves requests, notices, Resets and another HSS's requests. |

`RelayRights` gives the host's entry with its networks and rate cut down to the relay's, once for each host and connection. So the way of a request has no second check. A ULR now pays what an AIR did: a few comparisons of integers. That was not timed.

Three first thoughts were wrong:

- "A relay with a home network may carry our hosts." `homePlmns` can list a national roaming partner, so the network in the host's name, or in our realm, must be the relay's own.
- "The realm of a registration says whose a nameless host is." The relay writes the realm too. Such a host now gets notices only by a connection on which it has spoken, and a relay can still borrow its name. Only the allow list can end that.
- "A relay under our own name is limited to our networks." That is the usual edge agent, which carries every partner.

## Another HSS

A realm's route names no IMSIs. [An earlier guess from digits](bugs/guard-refuses-rightful-cancels.md) refused rightful cancels, since a partner can have more networks than its realm names.

| Option | Verdict |
|---|---|
| Only the network in the realm's name, and `plmns` | Refuses a second network's cancels, and all of a nameless realm's, until the file is changed. |
| Anything that no other route claims | A partner can still cancel another's second network. |
| Remember each visitor's route | Tens of bytes for each visitor in every agent, and a restart forgets it. |
| **Names, then `plmns`, then the realm to which our MMEs sent that network's last ULR** | Chosen. It holds one entry for each six digits. |

After an agent's restart, an unlisted second network's cancels are refused until its next ULR, and two nameless realms are not told apart until then. `plmns` closes both.

An RSR has no IMSI, and the MME goes by its Origin-Host. So a partner's RSR must bear a name of its own realm or route. Before, any peer with the role `hss` could reset the phones of any other.

An independent tester, a model, then found three gaps:

| Gap | Cause | Now |
|---|---|---|
| The HSS of `mnc012.mcc310` cancelled the roamers of 310/120, and that of `mnc020.mcc334` was refused its own after a restart. | A name's leading zero was always taken for padding, and the first match won. | The longer network wins. The three-digit reading counts only for an IMSI that nothing else claims, since `mnc010.mcc208` would otherwise take 208/01's. A table of the countries with three digits was not built: some have both lengths. |
| A relay named `dea.epc.mnc001.mcc208.3gppnetwork.org.`, with the root's dot, was trusted as ours and got home vectors. | Such a name named no network. | The dot is passed over. |
| The old HSS of a migration could reset in a partner's name. | Only a realm's route had its RSR's name checked. | It may use any name but a partner's. |

## Tests

`BorderTest`, with the planted bugs `ulr-names-any-network`, `name-outranks-its-relay` and `hss-speaks-for-any-realm`.
The simulator's MMEs, and four interop tests, had relied on the first hole to play roamers. They now have `plmns`.
