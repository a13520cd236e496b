# A care token could export everybody, and read everybody's feed

**Found by** an independent tester, a model, whose `care` token exported 1.1 million subscribers in 12 s.

**Fix.** Two new roles, `export` and `feed`, which need level 9. `care` lost the feed, the lists of partitions, `:rewritten` and `:torn`. It keeps `GET /v1/subscribers` only with `iccid`.

| Option | Why not |
|---|---|
| Allow `care` any filtered list | `prefix=0` or `barred=false` is everybody. |
| Allow it one short page | A walk over prefixes still lists everybody. |
| Flags on a token, beside its role | A second table of rights, and a new field in the stored token. |
| Take them from `provisioning` too | `:check` shows it 10,000 stored subscribers a call, and it may change them all. It is also what a feed's reader uses until the upgrade is finalized. |

**What stays.** IMSIs can be guessed, so `care` can still look them up one by one. Each such call is in the audit log. A tenant's `care` token lost its lists too, since a prefix can cover a whole network.

**Test.** `RightsTest`, `TokensTest`.
