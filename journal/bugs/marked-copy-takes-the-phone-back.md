# A copy that is marked `retrans` takes the phone back

**Found by** a tester, which was a model, on real processes.

**How it showed.** A registration whose timestamp was 80 s old yielded, but not if it was also marked. Another script showed that several such old requests taught an agent a wrong clock.

**Cause.** `Senders` dropped a marked request's timestamp, since a proxy may stamp each copy afresh. That can only make it look younger.

**Fix.** A marked request is at least as old as its timestamp, and teaches no clock. [A lag counts as a clock's](late-amf-registration-looks-new.md) only once it has been steady.

**Test.** `UecmTest.butNoYoungerThanItsTimestampAndItTeachesNoClock`.
