# `hss forget` leaves an SMS centre on waiting lists (open)

**Found by** a reading of the code, by a model, and then shown by a test. It was not run on real processes.

**How it shows.** A centre that is gone is forgotten. Each phone that it waited for owes it a new alert on its return, until the command is repeated. Meanwhile the centre holds one of that phone's four places.

**Cause.** The command drops notices, and a waiting centre is not yet owed one.

**State.** No fix was tried, and one is left: take the host off every list, and count those places as dropped. The simulator's model of the command must change with it, since it keeps the lists.

**Test.** `MessageWaitingTest.aCentreThatIsForgottenWaitsNoLonger` is expected to fail.
