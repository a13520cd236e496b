# A PUR that followed its own ULA got 3004

**Found by.** The audit. An independent tester then showed it at will.

**How it showed.** With the link a-c cut, a PUR that came through a or c 5 ms after a ULA through b got 3004, for about a third of the
phones.

**Cause.** A PUR yields to any registration that may have been made since it arrived. Its replica can hear of a registration later than the
MME does, and then cannot rule that out.

**Fix.** The site that took the ULR can: it proposed it a round trip before the ULA. Each replica remembers when it proposed its last 128
registrations, and an agent takes a PUR that has yielded to the other sites. Letting the PUR win whenever the two are close was rejected,
since it would purge some newer registrations.

**Tried.** That alone, without dating a PUR that has just arrived by its replica's log. With the link a-c cut, 34 of 120 PURs between those two
sites then got 3004, since neither agent reaches the other site. Both ways are kept.

**Cost.** Such a PUR takes up to two more round trips, and one that is rightly refused takes three log entries. It still gets 3004 if the
ULA's site is out of reach, or if the MME reaches the PUR's site sooner than the ULA's site does.

**Test.** `ArrivalTrapsTest.aPurRightAfterItsUlaSucceedsAtAnySite` and `aPurYieldsToAUlrThatFollowsItAtOnce`, and the planted bug
`pur-asks-one-site`.
