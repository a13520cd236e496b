# S6a and S6c routes did not fail over on 3002 or 3004

**Found by.** An independent tester of the relay and the border, a model.

**How it showed.** All 200 AIRs got the first hub's refusal, though the second was well.

**Cause.** Only other applications were sent again.

**Fix.** One rule serves all: a refused request goes to another target unless it names its host.

**Cost.** A busy HSS's requests now load the route's other targets.

**Test.** `RelayFailoverTest.soDoesOneThatItsTargetRefuses`.
