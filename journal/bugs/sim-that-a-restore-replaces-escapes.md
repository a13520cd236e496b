# A SIM whose keys a restore took away moved to another MME

**Found by** an independent tester of restores, a model, on real processes.

**How it showed.** A restore with `--until` undid new keys. The SIM's MME was away, and its ULR at another MME succeeded. That MME never got a CLR.

**Cause.** The restore owed a plain cut-off, which holds only its own MME back.

**Fix.** If the keys differ or the subscriber did not exist, the restore owes the cut-off of a replaced SIM. The plain cancels that were owed for that IMSI at the backup's end become a replaced SIM's too.

**Cost.** The rightful SIM waits for those MMEs, as after any change of keys.

**Test.** `RestoredCancelsTest.anEarlierTimeTakesServiceFromSimsThatGotItLater` and `theCancelsThatWereOwedForASimThatItReplacesBecomeInsistent`.
