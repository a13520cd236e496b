# The only live target's answer was thrown away

**Found by.** An independent tester of the fixes of the relay and the border, a model. No release had it.

**How it showed.** A target stood still for 1.8 s over a ULR, or 4.5 s over a CCR, while its spare was down. The request was executed, and got 3002.

**Cause.** [The failover](hung-target-keeps-its-requests.md) counted targets that nobody reached, and gave each further target less time.

**Fix.** A request leaves a silent target only if another is connected, and it has the time and a try left. Each target gets the same wait.

**Test.** `RelayFailoverTest.butNotForASpareThatIsDown` and `norOnceItIsTooLateForAnother`.

**Cost.** The spare is judged when the request leaves, by a look-up for each request. One that connects during the wait is not used, and if one goes during the wait, the request still gets 3002.
