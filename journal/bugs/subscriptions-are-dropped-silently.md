# Subscriptions were acknowledged and dropped

**Found by** two independent testers, models, on real processes, and a reviewer, also a model.

**How it showed.** One subscriber's PATCHes used up a partition's 4,096 subjects for good. Others' subscriptions, and those of a swap, then got 200 and were not stored. Nor were a 33rd subscription, one for a missing document, or a later `expires`.

**Cause.** No subject was ever freed, and a put did not ask for room.

**Fix.** From level 8 on, a full table gives out the subjects that no subscription or PNR uses. A put stores every subscription as given, or is refused whole.

**Cost.** While the table is full, each new subject costs a pass over it and over the notices.

**Test.** `RepositoryTest.aFullTableOfSubjectsRefusesUntilSomeAreFree` and `aSubscriptionIsStoredAsGivenOrRefused` failed without the fix.
