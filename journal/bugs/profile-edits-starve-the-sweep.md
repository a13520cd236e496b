# Edits of any profile kept a change from later phones

**Found by.** An independent reader of the code, a model, who then showed it on a lab.

**How it showed.** One change had to reach 900 attached phones, while an unused profile was edited every 4 s. The first rows were told
again and again, and the last never. At 40 million subscribers an hourly edit is enough.

**Cause.** All profiles share one cursor, and each edit set it back to row 0.

**Fix.** The cursor goes round. A changed profile notes the row that the cursor is at, and its change ends when the cursor is back there.
So every phone hears within one round, however often any profile is edited. The end rows are a new part of a snapshot. An older
snapshot's changes end at the last row, as they did.

**Cost.** None that we know of. A profile that is edited in every round sends each of its phones an IDR in every round.

**Test.** `SweepTest`; `NoticeTrapsTest.editsOfAnotherProfileHoldNoChangeBack`, with the planted bug `edit-restarts-sweep`.
