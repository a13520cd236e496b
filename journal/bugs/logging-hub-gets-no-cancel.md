# A hub whose screening only logs got no CLR after it reconnected

**Found by** an independent tester of the border's fixes, a model. No release had it.

**Cause.** A fix made such a hub count as a partner for the names that it may use. The same test decided whether a host must have spoken on a connection before its notices leave by it.

**Fix.** That second rule holds only for a relay that is limited, or whose screening is enforced.

**Test.** `BorderTest.aHubWhoseScreeningOnlyLogsGetsNoticesForHostsThatHaveYetToSpeak` failed without the fix.
