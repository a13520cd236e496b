# After a swap, the old SIM's notices hit the new SIM

**Found by** an independent tester of Cx and Sh, a model, on real processes.

**How it showed.** A peer was away during a swap, and then served the new SIM at once. The old SIM's RTR made Kamailio drop the new one. An old PNR said that a document was deleted which existed again.

**Cause.** Notices are kept by IMSI, but name the number, whose next SIM lies in another partition.

**Fix.** An RTR names only the temporary identity once the number has left. Before an agent sends a PNR that ends a subscription, it asks the number's present holder whether the server has subscribed again.

**Cost.** Two more round trips for such a PNR. An SNR that is stored in the moment between that question and the PNR's arrival can still be answered first.

**Test.** `ScscfNoticesTest.anRtrNamesNoNumberThatMayHaveAnotherSim` failed without the fix. `NoticesTest.thePnrOfADeletionIsSentOnlyIfItsServerHasNotSubscribedAgain` covers the PNR.
