# Phones were stored with each other's callbacks

**Found by** a tester, which was a model. Its AMF put a base-62 context number beside the SUPI in each callback, and 40 of 2,000 contexts were never told of a move.

**Cause.** A partition keeps each AMF's record once, and finds it by `Host.fingerprint`. The callback enters that through `String.hashCode`, where `Aa` equals `BB`. The catalogue took equal fingerprints for equal records.

**Fix.** From level 10, `ServingTable` compares the record that it finds. One that differs is stored with its own subscriber, as a callback without a SUPI already was.

| Option | Why not |
|---|---|
| A better hash | The fingerprint is in the entry of every ULR, and a hash would still stand for the record. |
| Probing in the catalogue | Ids are given up and reused, so it needs tombstones, for a case that has a place already. |

**The same mistake elsewhere.** The catalogues of MMEs, S-CSCFs, gateways and centres also go by fingerprint. There only the realm has the weak hash, so two records meet only if one host name is in two realms that collide. We left those.

**Cost.** One comparison for each registration of an AMF. A phone that already has a wrong callback keeps it until it next registers.

**Test.** `AmfsTest.callbacksWithEqualHashesAreKeptApart`.
