# A short silence of the other site refused a MAR

**Found by** the audit, once it held Cx to the same checks as S6a. Until then it took 5012 at any time.

**How it showed.** While one site was being rebuilt, a MAR at a second got 5012 with `no_safe_vector` after 0.1 s. ULRs beside it took 0.3 s, and succeeded.

**Cause.** A replica reserves an IMS SEQ only while it hears another site that runs, since the log may otherwise lack the jump for a lost disk. After 0.2 s of silence it refused at once. A resynchronisation on S6a already waited there.

**Fix.** The MAR waits for that site until 0.4 s after its arrival.

**Cost.** A site that is cut off can take that long to refuse a MAR.

**Test.** `ImsTrapsTest.aMarOutwaitsAShortSilenceOfTheOtherSiteAsAUlrDoes` failed without the fix.
