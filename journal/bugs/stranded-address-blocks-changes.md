# An address whose APN had left the profile blocked other changes

**Found by** an independent tester of the console, a model.

**Cause.** Any change of a subscriber's plan, even of a rate, judged all its stored addresses as if they were new.

**Fix.** A stored address is refused only if the stored plan sends it and the new one would not. The console shows the addresses.

**Test.** `ServiceRulesTest`.
