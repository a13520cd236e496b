# import --update crashed on a profile with extraApns

**Found by** an independent tester of provisioning, a model.

**How it showed.** A NullPointerException, for srsRAN and Open5GS files.

**Cause.** The comparison resolved the profile in a catalogue that held nothing else.

**Fix.** It resolves each plan in the cluster's catalogue.

**Cost.** That of [the round trip](round-trip-replaces-tariffs.md).

**Test.** `RoundTripTest`.
