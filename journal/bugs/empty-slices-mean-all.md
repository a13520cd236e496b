# An empty list of slices meant all slices

**Found by** a tester, which was a model. In the console it took the one slice out of a private APN, and 5G then offered that APN in every slice.

**Cause.** The API stores an empty list as no field, and an APN without the field is in all of its profile's slices.

**Fix.** `"slices": []` gets 400, in a profile, its APNs and the catalogue's APNs. "In no slice" would need a new format. The only other list whose absence grants something, a partner's `apns`, was already refused when empty.

**Cost.** A client that sends an empty list for "not set" must leave the field out.

**Test.** `CatalogueSpecTest.anEmptyListOfSlicesIsNotTakenForAll`.
