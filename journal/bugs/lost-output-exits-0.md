# Commands exited 0 when their output was lost

**Found by** a tester, which was a model. On a full disk, `hss catalogue export > FILE` saved nothing and exited 0. So did `token create`, whose token was then lost.

**Cause.** `System.out` swallows its errors, and only the change feed asked for them.

**Fix.** `Hss` asks after every command, so no command can forget it. It does not stop one midway, since a restore should not break off for a full log. `token create` also revokes a token that it could not write, so that a repeat finds the name free.

**Cost.** A pipe that is closed early, as by `head`, gives exit code 1 and a line on standard error.

**Test.** `HssTest.aCommandWhoseOutputIsLostFails`, and `TokensTest.aTokenThatCannotBePrintedIsRevoked`.
