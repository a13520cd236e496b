# A late report of an absence was believed after a delivery

**Found by** an independent tester of the clients, a model, on real processes.

**How it showed.** One centre reported an absence and then a delivery. Another's late report, which named no MME, then held texts back.

**Cause.** The first absence took the place of the last sighting, and the delivery recorded none.

**Fix.** From level 8 on, a delivery is a sighting. A report that comes over 70 s after the last is [a limit](../../docs/development/limits.md#the-serving-mme): to doubt it too would have us name an MME after every true report of a centre before Release 19.

**Cost.** A phone that vanishes within 70 s of a reported delivery is paged about every 12 s for the rest of that time.

**Test.** `MessageWaitingTest.aLateAbsenceIsDoubtedAfterADeliveryToo` was expected to fail. The simulator's model has the rule.
