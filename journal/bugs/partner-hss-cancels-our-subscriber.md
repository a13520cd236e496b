# A partner's HSS could cancel or bar our own subscribers

**Found by.** An independent tester of Diameter peers and reloads.

**How it showed.** The HSS of a realm route sent an IDR, a DSR and a CLR for one of our IMSIs, and all reached the MME. A second IMSI in a
User-Identifier passed the check of an IMSI route.

**Cause.** A realm route matched any IMSI. The check read the last IMSI of a request, and was skipped for one that it could not read.

**Fix.** `OtherHss` lets IMSI routes decide first. A realm's HSS is refused the IMSIs of home networks, and any that we hold. A request with
two IMSIs, an unreadable one, or our own Origin-Host is refused.

**Since then** `guard-refuses-rightful-cancels.md` has replaced the rule on home networks, and this cost.

**Cost.** For an IMSI outside the network in the realm's name, a look-up delays the request by a round trip between sites, and a site that
is cut off gives 3002. IMSIs of the realm's own network are not looked up, so that its CLRs stay ahead of its ULAs.

**Test.** `RoutedGuardsTest.aPartnersHssSpeaksOnlyOfSubscribersThatAreNeitherOursNorRoutedElsewhere`,
`RoutedGuardsTest.anotherHssCannotHideAnImsiFromTheCheckNorUseOurName`.
