# A node that is dead, or refuses its notice, locks a SIM out

**Found by** testers, which were models, on real processes and in the source of SD-Core.

**How it showed.** SD-Core's AMF answers 501 to every reason but SUBSCRIPTION_WITHDRAWN. A new rate so locked a phone out of it, and new keys out of LTE too. An S-CSCF or an AAA server that answered an RTR with 5012 could never register that subscriber again. A dead AMF held a new SIM back though it had purged the phone.

**Cause.** Only silences counted against a notice, the other reason was never tried, and only the stored AMF's purge was known.

**Fix.** From level 10 three refusals count as three silences do. An AMF that must drop the phone then gets SUBSCRIPTION_WITHDRAWN, and the new SIM still waits for that. A notice remembers that its AMF had purged the phone, or been left.

**Wrong guess.** The first fix counted every refusal. A tester showed that a server which was too busy three times then lost its RTR, and registered the old SIM again. So an answer that asks for a later try has its own outcome, and does not count.

**A second wrong guess.** A server that throttles with 5012 cannot be told from one that always refuses, so we let both off, and the first kept a revoked SIM. They need not be told apart. The server gets the next SIM, and the refused RTR stays owed beside that registration, on a topic of its own so that no PPR replaces it. If the server ever accepts it, the stored registration ends too, and the new SIM registers once more. A backup holds that RTR under a cause of its own, since a restore drops any other to the serving node.
Silence is still let off, since Kamailio is silent when it lacks the user, and would drop the new SIM each time.

**Rejected.** Giving that reason for a mere change would leave the phone off until it is restarted. It keeps its old data instead, until it next registers.

**Test.** The rows of `NodeTableTest` with a refusing, busy or dead node, and in `AmfsTest` the four tests from `anAmfThatTheOldSimHadLeftHoldsOnlyItselfBack` on. In `ServingNodesTest`, `norDoesOneThatHasRefusedItThrice` and the four after it, with a planted bug.

**Cost.** A server that refuses every RTR keeps one notice for each replaced SIM until `hss forget`, and gets a copy after each of its requests for that subscriber.

**Still open.** A tester, which was a model, showed on real processes that a PPR replaces the kept RTR of a subscriber without a number. The RTR is kept on the topic that has no number, which is then the usual one. It needs a topic of its own. `ServingNodesTest.norDoesAPprForASubscriberWithoutANumber` is expected to fail.
