# A site confirms a write that its old copy calls needless

**Found by** two testers, which were models, on real processes. The NOR's case came from reading.

**How it showed.** A phone left its AMF and returned during a split. The lone site answered the AMF's subscription with 201, and stored nothing. The next change of rate then had the phone dropped.

**Cause.** Three requests skipped the log if the local copy showed nothing to store: a subscription that it already had, and an SMF's or an MME's gateway for an APN without `interworking`. Nothing checked that the copy was current.

**Fix.** `Procedures.unlessMoot` asks the owner first, for these and for every other write that may be skipped. A NOR goes through the log anyway, so its gateway is judged again once the rest of it has been applied.

**Cost.** A repeated subscription, and an SMF's registration with `pgwFqdn`, take a round trip between sites, and a lone site answers neither. A NOR costs no more.

**Test.** `FiveGTrapsTest.aSiteThatHasYetToHearOfInterworkingKeepsTheGatewayToo`.
