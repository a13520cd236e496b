# An IDR or DSR was given up, and roamers from before an upgrade missed a ban

**Found by.** Our own manual and changelog listed both as limits.

**How it showed.** An MME that refused an IDR or DSR for good kept the old subscription, a withdrawn APN included, for as long as the phone
stayed attached. One that never answered got copies for ever. A phone that had registered abroad under 0.6.0 counted as at home.

**Cause.** A rejection ended the debt, and silence had no end. Release 0.6.0 did not store where a ULR came from.

**Fix.** Such an update gives way to a CLR with Reattach-Required, and the phone gets the change in its next ULA. That happens when a final
copy is rejected, or when three copies in a row get no answer. The count is replicated and outlasts a newer update, or frequent edits would
keep it from three. A copy that was never written does not count, so an MME that is away loses no phone.

A row now has a bit which says that its mark of roaming was surely stored. Without it, a phone also counts as abroad if its MME's realm has
the form of TS 23.003 and names another network than the IMSI's. If the realm names no network, nothing stored tells a roamer from a phone at home.
So a new ban has such a phone attach again, and its ULR tells. Other changes to a profile without roaming do not.

**Cost.** At an MME that refuses every DSR, as Open5GS's does, withdrawing an APN makes each phone of the profile attach again, at the
sweep's pace. An MME that hangs for over half a minute with its connection up can lose a phone that had a change owed. An earlier
registration in a second home network is taken for a roamer's, once. So is a phone at home whose MME's realm names no network, if it is banned before its first ULR after the upgrade.

At an MME that answers no IDR, repeats go at one a second from each shard, so a large profile takes long.

**Test.** `UpdatesTest`, in which `aBanReachesSuchARoamerWhoseRealmNamesNoNetwork` was expected to fail, and one case that spared its twin at home now detaches it.
 The simulator's MMEs now reject a tenth of their phones' DSRs, and must end up with the stored subscription or
without the phone. The model allows a detach only after such a rejection. Planted bugs: `rejected-update-is-given-up`, `silence-has-no-end`.
