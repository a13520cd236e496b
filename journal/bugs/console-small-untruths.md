# Seven small faults of the console

**Found by** an independent tester of the console, a model.

**How it showed.** `"roaming": null` was saved as true. The list kept a deleted subscriber, and found nobody for a number with 00. A care token could type in the catalogue. The peers card counted fewer gone peers than the alarm. A search by ICCID at a lone site made a call that does not exist. The advice after a conflict in the catalogue left out a step.

**Cause.** Each was an omission in the page. The API takes a null in a PUT for an absent field, and the card listed only peers with traffic at this agent.

**Fix.** The editor refuses nulls, and is read-only without the right to write. A change clears the list, and 00 is tried as a plus if no IMSI matches. The card has all gone peers. The two messages say what to do.

**Cost.** The list must be asked for again after a change.

**Test.** `ConsoleChangesTest`, in Chromium. The two messages have no test.
