# An overloaded site answered AIRs with 5012 while other sites were idle

**Found by.** A reader of the history of the fault tests, and an independent tester of overload, who showed it on real processes.

**How it showed.** Of ten bursts of 5,000 AIRs at one site, over 48,000 got 5012, which ends the attach. The next site would have served them.

**Cause.** A thread kept a budget of refusals that other sites "might take", and answered 5012 beyond it. No site knows the others' load, so the budget was a guess.
The simulator and `OverloadTest` were then taught to accept that code.

**Fix.** The budget is gone, and every shed AIR gets the peer's busy code. The simulator and `hss load` count 5012 as a wrong answer.

**What lost.** Telling agents of the other sites' load would keep both gains, but is a new mechanism, and its news is late in just the moments that count.

**Cost.** When all sites are overloaded, an MME tries each in turn. `gates.md` measured 35,000 answers a second on one core that way, at 1.3 times capacity, against 61,500 with the budget, at 3 times.
That was not measured again. `busyCode: 5012` stops the repeats.

**Test.** `OverloadTest.everyShedAirMayTryAnotherSite`.

**Later.** Agents do [hear of the other sites' overloads](../window.md#which-code), and answer 4181 only when all are full.
