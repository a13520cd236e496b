# Each AAA server took an IND

**Found by** a tester, which was a model, on real processes.

**How it showed.** Five AAA servers authenticated a phone on Wi-Fi, and the card then refused the vector that its MME held. One page of the manual said that Wi-Fi counts as one MME, and another that each server does.

**Cause.** The lane went by the server's name.

**Fix.** All AAA servers share one IND, as all AUSFs do. A MAR gets one vector, so no server holds any.

**Cost.** Of two servers that challenge one phone at the same moment, the earlier may need a resynchronisation.

**What we got wrong.** `hss load --adversary wifi` still counted each server as a holder, and reported a broken promise as soon as two used one site. Another tester found that. It now counts them as one, as it does the AUSFs (`WifiLoadTest`).

**Test.** `HeldVectorTrapsTest.allAaaServersShareOneInd`, and the planted bug `each-aaa-server-takes-an-ind`.
