# A partner could cancel another partner's visitor

**Found by.** An independent tester of the relay and the border, a model. Release 0.8.0 has it.

**How it showed.** Two partners whose realms name no network each sent a CLR for one IMSI, and both reached the MME.

**Cause.** An IMSI that no setting named, and whose ULR no agent remembered, belonged to every such realm.

**What failed.** Refusing it, with no way to allow it behind a hub: [rightful cancels were lost](no-evidence-refuses-partners.md).

**Fix.** From level 8 it belongs to nobody. [A route's `plmns`](../partners-rights-from-settings.md) give it to a partner, and `['*']` asks for the former trust.

**Test.** `BorderTest.anImsiOfWhichNothingIsKnownBelongsToNoPartner` failed without the fix.

**Cost.** An upgrade step. Without it, such a partner's cancels get 5003 after a restart of all agents, until one of its visitors registers. The log names the remedy.
