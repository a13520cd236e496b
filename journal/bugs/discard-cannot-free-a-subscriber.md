# `--discard` could not free a subscriber

**What happened.** A tester, a model, had a resynchronisation and a Cx MAR throw. Each `hss partition resume --discard` halted the partition again, and the subscriber stayed refused.

**Cause.** A discard applied any entry that hands out SEQs, since a silent site might have issued them.

**Fix.** No site has applied what is kept from level 10 on, so a discard applies none of it.

**Test.** `PoisonTest.aResynchronisationThatThrowsCanBeDiscarded`.
