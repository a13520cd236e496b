# The guard against a partner's cancels refused rightful ones, and reordered others

**Found by.** An independent tester of that guard (`partner-hss-cancels-our-subscriber.md`).

**How it showed.** We routed a ULR to another HSS and refused its CLR, if it bore the name that we had taken over, if a realm's route served a migration, or if its network was in `homePlmns`.
For a partner's second network, its CLR reached the MME after the ULA that it had sent later, so the MME dropped a phone that had returned.

**Cause.** The guard guessed from digits whose an IMSI was, to spare a look-up that cost a round trip and the order of messages. Each guess had a real exception.

**Fix.** No guess is left. Every such request is looked up at the nearest replica, and what the HSS sends behind it waits its turn (`Sequence`). The HSS of an IMSI route may bear our name.

**Cost.** One call to a node for each request of a realm's HSS. It gets 3002 if no replica answers. A range that is migrated by a realm's route loses its old HSS's notices from the import until the route goes.

**Tests.** `RoutedGuardsTest.aPartnersUlaWaitsForTheCancelThatItSentFirst`, `theOldHssMayBearTheNameThatWeHaveTakenOver` and `aPartnersHssSpeaksOnlyOfSubscribersThatAreNeitherOursNorRoutedElsewhere`.
