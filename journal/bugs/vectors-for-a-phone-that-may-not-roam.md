# A foreign MME got vectors for a phone that may not roam

**How it showed.** It got an LTE vector and five 3G quintets, and only its ULR was refused. Quintets are bound to no network.

**Fix.** The agent adds the network to a roamer's AIR, and the shard narrows the tariff as it does for a ULR, before it takes an SQN or reads an AUTS. A home AIR has no such field, and the shard tests one integer.
The refusal is the ULR's 5004, so the phone hears the same cause as before. It is final, so the owner confirms it first, and it is noted for customer care, since no ULR follows any more.

| Way round it | Answer |
|---|---|
| A host with `plmns: ['*']`, or behind a hub, states a home network or another partner's | The network in its name must allow the phone too. An operator's further networks in one country are exempt, and so is what the host's own entry lists. |
| It asks for the kind of vector whose radios are denied | That kind is left out. An AIR has no RAT-Type, so E-UTRAN vectors go only when every such radio is denied, the satellites' included. |
| It sends its request through us to another partner, where it passes as ours | Screening refuses a route from one external peer to another. |
| A partner's HSS sends a CLR, IDR or RSR the other way, which the first fix missed | The connection by which it would leave refuses it. Only there is it known that a host lies behind a hub. It reads the sender from the last Route-Record, so this holds at another agent too. |

**Tests.** `TariffsTest.aNetworkGetsOnlyTheVectorsThatItMayUse`, `ServingNetworksTest.aForeignHostIsJudgedByItsNameToo` and `ExternalHubTest.onePartnersRequestsGoToNoOther`, with `norDoThoseOfItsHss`.
