# A cancel of unknown fate blocks a return, or cancels the winner

**Found by.** Known from the documents. A reader of the code showed the first case on real processes.

**How it showed.** After a site died with a CLR unanswered, a returning phone was refused at its old MME for 10 s. A CLR that a relay holds
for over 12 s cancels a phone that has returned.

**State.** Both are open. No new code was tried; [the earlier options](narrow-refusals.md#the-12-s) stand.

**Why it stays open.** A CLR names no registration, so an MME applies it to whichever it has, and no message undoes it. While one may be on
its way, a ULA is safe only behind it on the same connection. A lost CLR and a slow one look the same, so the 12 s only choose between the
two errors. Waiting for ever would shut the phone out, and not waiting gives a wrong answer after any site's death.

**Test.** `LostCancelTrapsTest` and `UnknowableOrderTest.aVeryLateCancelDoesNotFollowTheUlaOfAReturn`, which are expected to fail.
