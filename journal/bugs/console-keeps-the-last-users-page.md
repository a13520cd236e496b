# Back showed the last user's page

**Found by** an independent tester of the console, a model.

**Cause.** Signing out reloads only the current entry of the tab's history. For an older entry, Chromium restores the fields' values. Writing the test showed that it may also keep the whole page, with the subscriber on it, despite `no-store`.

**Fix.** Every form has `autocomplete="off"`. A page hides itself when it is left, and reloads if it is shown again.

**Test.** `ConsoleChangesTest`.
