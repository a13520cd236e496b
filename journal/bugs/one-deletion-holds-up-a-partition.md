# Beside a silent site, one deletion failed every PUT with keys in its partition

**Found by** the audit, in an upgrade from 0.8.0, once it excused only deletions and new keys. It came in with [the wait for the third site](old-keys-on-slow-links.md), and was never released.

**How it showed.** Eight PUTs got 503 while a site was down or restarting. They repeated the stored keys, or added a subscriber whose deletion had been acknowledged. A system that bars by a PUT of the whole record would have met it too.

**Cause.** A write with the stored keys may be the repeat of the one that brought them, so it waits for the third site to have that entry. A replica knew only its partition's last entry that had ended anybody's keys.

**Fix.** `EndedKeys` keeps that entry for each of 1,024 places, which the IMSIs share by a hash. A shared place can only make a write wait for a later entry, which is safe.

**What we rejected.** A column in each row would be exact, and cost 6 bytes for each subscriber and a new format. The row's last write is there already, but the second write of any subscriber in one outage would then wait.

**Cost.** 8 kB for each replica. Each outstanding change still holds up one in 1,024 of its partition's subscribers. A replica that loads a checkpoint in the outage knows only the partition's last change, as before.

**Tests.** Both of `SilentSiteKeysTest` failed without the fix.
