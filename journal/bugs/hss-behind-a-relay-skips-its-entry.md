# An HSS behind a relay had more rights than its entry

**Found by** an independent tester of rights and the border, a model, on real processes.

**How it showed.** CLRs reached our MME from a host that the relay's `plmns` did not cover, from one that must use TLS, and from one that had only the role `sms-centre`.

**Cause.** Another HSS's requests take a path of their own, which asked only for the connection's role.

**Fix.** That path now asks `RelayRights` too. The changelog has the upgrade step, since a wildcard for a partner's MMEs may match its HSS.

**Not changed.** The tester's fourth case is a peer without the role `relay` that uses another Origin-Host. An HSS may well do that, as ours does with `peerHost`, and its route already bounds whom it can cancel. To refuse it would drop rightful cancels and protect nobody, so the manual now says so.

**Test.** `ExternalHubTest.anHssHasNoMoreRightsThanItsEntryAndItsRelay` failed without the fix.
