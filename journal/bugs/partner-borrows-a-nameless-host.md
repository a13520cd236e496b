# A partner's relay could use the name of a host behind another relay

**Found by.** The developers, who are models. It was a known issue of 0.8.0.

**How it showed.** Two relays each sent a PUR in the name of one unlisted host, and both were served.

**Cause.** A name with no entry and no network belonged to nobody.

**Fix.** It belongs to us once a relay of ours has carried it, and else to the first partner whose relay did. Relays that share a network share its hosts. Refusing all such names was simpler, but would have shut out partners' MMEs that 0.8.0 served.

**Test.** `BorderTest.aPartnersRelayCannotUseTheNameOfAHostBehindAnother`.

**Cost.** A host that moves to another network's relay needs an entry. A partner can still use a name that nobody has used yet, and an external hub without `plmns` that of any partner's host.
