# One ULR of a partner's MME gave another partner's visitors away

**Found by** an independent tester of rights and the border, a model, on real processes.

**How it showed.** An MME behind an external hub, with no network in its host name, sent a ULR for a third operator's IMSI to its own realm. From then on that realm's CLRs were obeyed, and the true HSS's got 5003.

**Cause.** Agents learn whose IMSIs are whose from our own MMEs' ULRs. Any host whose name said nothing counted as ours.

**Fix.** A sender is not ours if it or its connection is external, or if its Origin-Realm has another network.

**Test.** `ExternalHubTest.aPartnersMmeGivesNoImsisAway` failed without the fix.
