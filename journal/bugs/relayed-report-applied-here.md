# An RDR by number for a routed range also took effect here

**Found by.** An independent tester of relays and migrations.

**How it showed.** After a migration, a deleted phone got no CLR and a waiting centre no alert, if an SMS centre had reported on them by
number before.

**Cause.** To learn who had the number, the agent served the whole request, and relayed it afterwards. An SRR stored its centre in the same
way.

**Fix.** If the directory names a routed IMSI, the agent only confirms the number with a read, and then relays.

**Cost.** None.

**Test.** `RoutedGuardsTest.aReportByNumberForARoutedSubscriberChangesNothingHere`.
