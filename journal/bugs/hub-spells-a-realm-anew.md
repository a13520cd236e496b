# A hub spoke for a partner that is connected directly

**Found by** an independent tester of rights and the border, a model, on real processes.

**How it showed.** The hub wrote the partner's realm with a final dot, or with `ims.` for `epc.`. Its CLR, IDR, DSR and RSR then reached our MME.

**Cause.** Routes match a realm letter by letter, so the default route took that spelling. Rights go by the network in the name, so it tied with the partner's own route.

**Fix.** For a request from an HSS, a realm with the network of a named one, or its name and a dot, gets that one's route. We first thought of breaking the tie, but an RSR without User-Id is not judged by IMSIs at all.
Looking for the same mistake, we found that the hub could send an RSR under the partner's host name, with a realm made to fit it. The check that held a migration's old HSS now holds the default route too.

**Tests.** In `ExternalHubTest`, `noSpellingOfTheDirectPartnersRealmIsTheHubs` and `norIsTheNameOfItsHss` failed without the fix.
