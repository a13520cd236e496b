# The console showed the next token what the last one had seen

**Found by** an independent tester of the console, a model, in Chromium.

**How it showed.** After a token had ended, a tenant signed in at the same tab, and saw foreign subscribers. At a site that was cut off, a mistyped token left a page with no way to type another.

**Cause.** A 401 only hid the page. Every other error was taken for silence.

**Fix.** A 401 loads the page anew, as Sign out does. Clearing each panel would have been one more list to keep whole. Any other failure shows Sign out, and a 503 the agent's own words.

**Test.** `ConsoleTest.thePageForgetsWhatARevokedTokenHasSeen` failed without the fix; `aTokenThatCannotBeJudgedCanBeReplaced` covers the rest.
