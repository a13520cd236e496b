# A bar that was stored while a route stood never reached a phone that was registered here

**Found by** an independent tester of Diameter peers, on real processes.

**How it showed.** A route was put in by mistake, a registered phone was barred, and the route was taken out. The Reset exited 0, and the MME heard nothing. A deletion in the same run got its CLR.

**Cause.** For a registered phone a bar is an IDR, and an agent ended every IDR of a routed IMSI unsent. The Reset cancels only barred rows that have no registration.

**Fix.** An IDR that bars stays owed, as a withdrawal does. It ends with the registration, if the phone really goes back.

**Cost.** Its copy is offered every 4 s while the route stands. Many of them [delayed other repeats](held-notices-delay-a-repeat.md), which is fixed.

**Test.** `MigrationTest.aBarStaysOwedWhileItsRouteStands`, which failed without the fix.
