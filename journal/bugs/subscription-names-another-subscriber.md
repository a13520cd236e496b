# An Sh subscription could name any identity

**Found by** independent testers of the IMS and of provisioning, both models.

**How it showed.** A tenant had a PNR with its own document sent in a foreign number's name. An identity with stray plus signs grew as it was read back, so that a restore left its subscriber out, and a swap [stopped nodes](call-beyond-bounds-stops-its-node.md).

**Cause.** The API took any text behind the plus sign. A node stores the identity without the subscriber's digits, and put them back behind every plus sign.

**Fix.** `ShSubscription.identityOf` gives the subscriber's own identity for a scheme and a domain. The API refuses any other. What 0.8.0 has stored or backed up is read as the subscriber's own, so no stored format changes.
A tenant may write no subscription and no S-CSCF at all, since they name hosts and fill tables that all share.

**Test.** Two cases of `ServiceRulesTest`, and `RightsTest.aTenantNamesNoServerOfTheIms`, failed without the fix.
