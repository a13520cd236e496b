# The console said "Nothing was stored" of a change that was

**Found by.** A tester of the console, in a browser.

**How it showed.** A Save or Add ended in doubt, and was stored. Its repeat got 412, and the page said that nothing was stored.

**Cause.** The page judged each try alone.

**Fix.** It remembers whom a change is in doubt for, until the form is filled again, and then says that the earlier try may be the cause.

**Cost.** None.

**Test.** `ConsoleTest.theRepeatOfAChangeInDoubtDoesNotDenyTheFirst`.
