# A ULR that got 3002 could take effect after the phone's next one

**Found by** a reading of the code, and by independent testers' records under faults.

**Cause.** The 3002 could leave before the ULR was half a second old. Until that age, a ULR replaces whatever registration it meets, even one that the phone made after the refusal.

**Fix.** The client holds the doubtful answer until the ULR is a straggler, which yields to any registration since its arrival.

**What this does not mend.** A ULR that got 3002 may still have taken effect. With the other two sites frozen, its entry is in their sockets, and is committed when they resume. The agent can neither
know that nor withdraw it, and must answer before the MME gives up. The tester's script for that case still shows it. The phone's next ULR ends it.

**Cost.** Such a 3002 comes up to half a second after the ULR.

**Test.** `DoubtfulAnswersTest.aUlrInDoubtIsAnsweredOnceItIsAStraggler`, which failed without the fix.
