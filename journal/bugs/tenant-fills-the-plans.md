# A tenant used up a partition's plans

**Found by** an independent tester of rights and the border, a model, on real processes.

**How it showed.** With only `profile:default`, a tenant added 32,768 SIMs of one partition in 31 s, each with another rate. Others' swaps and changes of tariff there then got 409.

**Cause.** A subscriber's own rates needed no grant, and each different set of own fields takes a plan.

**Fix.** They need `rate:`. So every field of a plan is now granted, and the operator bounds how many a tenant can make. It also keeps a tenant from raising its rates at will.

**What lost.** A quota for each tenant: the nodes do not know whose a plan is. A tenant with `rate:*`, or hundreds of grants, is trusted with the table.

**Test.** `RightsTest.aTenantGivesOnlyWhatIsGrantedToIt` failed for that row without the fix.

A tester of the fix, a model, then copied a held downlink rate to the uplink. Each direction now counts by itself (`GrantsTest`).
