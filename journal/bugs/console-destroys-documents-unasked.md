# A new number in the console destroyed repository data unasked

**Found by** an independent tester of the console, a model.

**How it showed.** After a number was changed and changed back, the call settings were gone. A lone dash removed the number too.

**Cause.** Documents end with their number, and the page did not say so. A dash was dropped as a mark, which left an empty field.

**Fix.** The page reads the documents before it changes a number, and names them in a question. Those on the page would not do, since servers write them without changing the ETag. Marks alone are refused.

**Cost.** One more read for each new number. A first document that is written between that read and the write is still lost unasked.

**Test.** `ConsoleChangesTest`, in Chromium.
