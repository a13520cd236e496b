# A tenant got a profile that it was not granted

**Found by** a tester, which was a model. A tenant with only `profile:mvno` swapped a SIM, put the old one into stock and sold it again. It was served on `default`, with 200 Mbit/s and free roaming.

**Cause.** A swap leaves the old SIM on `default`, so that it keeps no other profile in use. Later writes passed, since a subscriber needs no grant for what it has.

**Fix.** A SIM without service does not count as having `default`. A write that activates it there needs that grant. This also covers old SIMs that are already in stock, and blank cards that the operator imported with no profile. Checking only the step out of `swapped` would have missed both.

**Cost.** A tenant that sold such cards on `default` needs `profile:default`, or must name its own profile.

**Test.** `TenantPropertyTest` plays random writes, swaps and deletions, and demands that no active SIM has anything beyond the grants.
