# Texts over the IMS

## Problem

A VoLTE phone that had not registered for SMS in its MME was called absent, so its texts never left the centre.

The text of TS 29.338, 29.328 and 23.204 was not at hand. The AVPs are from Wireshark's dictionary. The place of SMSRegistrationInfo in Sh-Data, and the empty number that ends a registration,
are from an open implementation that cites the clauses. The rest is from memory. So the reader takes the element at any depth of Extension.

## Choices

| Question | Options | Chosen, and why |
|---|---|---|
| How an SRR leads to the gateway | Forward it there (TS 23.204 6.4); name the gateway in the SRA | Name it. Forwarding needs a way to the gateway from every agent, and makes every SRR wait for it. The price is that no MT Correlation ID hides the IMSI. |
| How we know a gateway's own SRR | By the stored host; by a role | The role. A pool may register by one name and ask by another, and a replaced gateway may still have a text. Either would be sent to a gateway, for ever. A named gateway that lacks the role gets 3005. |
| Whether the SRA has the MME too | As Additional-Serving-Node; not | Not. The gateway tries the MME itself, so the centre would page the phone twice. |
| What ends UNRI | Only the gateway's word; any sign of the phone | Any sign. The gateway's word for that is MAP's READY_FOR_SM, which Sh lacks, and a gateway that a profile names sends no PUR at all. |
| Who may end a registration | Any gateway; the stored one | The stored one, or a late PUR of a replaced gateway would remove its successor. A registration that is left behind only costs a detour. |

## No loop of alerts

My first rule let SRRs go back to the gateway when its hold ended. With a sound MME that is a loop: the gateway fails, the centre is asked to try the MME, and its SRR gets the gateway again.
So while UNRI is set, a sound MME comes first. Every other alert needs a new sign of the phone, lies within 75 s of one, or is the single one at the end of a [hold](held-texts.md).

## Cost

The usual SRR tests one bit of a bit set, and one field of the tariff that it already reads. The usual ULR tests one bit. Both sets are empty in a partition without gateways.
