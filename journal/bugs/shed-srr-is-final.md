# A shed SRR got a final result

**Found by.** A reviewer of the journal, a model.

**How it showed.** By reading: with every site full, an SRR got 5012, after which an SMS centre may drop its text.

**Cause.** It was chosen so that centres would not repeat it at the next site.

**Fix.** A shed SRR always gets 3004. The load, the simulator and the audit now count a 5012 to an SRR as wrong.

**Test.** `OverloadTest.anSrrIsAlwaysToldToTryAgain`.

**Cost.** Centres may repeat it at each site in a general overload. That was not timed.
