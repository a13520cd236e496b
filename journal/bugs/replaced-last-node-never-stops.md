# The replaced host of the last node never stopped

**Found by** an independent tester of the operator's procedures, a model, on real processes.

**How it showed.** After `hss cluster replace-node c-node1`, the old host came back with a sound network. It was still running after 60 s, admitted MMEs, and gave vectors for a deleted SIM.

**Cause.** Only a hello tells a host that it has been replaced. A node dials those after it, so the last one dials nobody, and the others were dialling its successor.

**Fix.** While a node has no link with one before it, it greets that one twice a second (`TrunkPlan.greeting`). A greeting is a hello that asks for no link, which 0.8.0 also answers.

**Cost.** Two dials a second to each earlier node that is down.

**Tests.** `TrunkPlansTest.theLaterOfTwoNodesGreetsTheOther` and `LinksTest.aReplacedHostThatDialsNoTrunkLearnsItFromAGreeting`.
