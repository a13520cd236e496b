# The console said "Nothing was stored" of a change that was

**Found by.** A tester of the console, in a browser.

**How it showed.** A Save or Add ended in doubt, and was stored. Its repeat got 412, and the page said that nothing was stored.

**Cause.** The page judged each try alone.

**First fix.** It remembered whom a change was in doubt for. But Chromium repeats a call by itself if a connection that it has used before is reset, and the page never sees the first try.

**Fix.** A 412 alone proves nothing, so the page reads the record again. If that has the change, it says so. Keys cannot be read, so it has the agent compare them.
It says "Nothing was stored" only if exactly one write has come between, and that is not this one.

**Cost.** One or two more calls after a 412.

**Test.** `ConsoleTest.aCallThatTheBrowserRepeatsIsNotDenied` resets real connections under Add, Save and Delete. `theRepeatOfAChangeInDoubtDoesNotDenyTheFirst` and `newKeysAreNotCalledSavedBecauseTheRestAgrees` cover the rest.
