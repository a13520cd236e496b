# MMEs that keep dying under new names each leave their notices

**Found by.** A model, while it [bounded what is kept for one absent MME](absent-mme-takes-ever-more-memory.md).

**How it shows.** A phone registers at 200 MMEs in turn, none of which answers, and the cancels pile up. They stay until `hss forget` names each MME.

**Cause.** A dead MME looks like one that is away and still serves the phone.

**Test.** `UpdatesTest.eachSilentMmeIsOwedOneCancelUntilItIsForgotten`. It replaces an expected failure, which demanded that promised cancels be dropped.

**A limit.** No fix was tried, and none is possible within the promises. A cancel stays owed through any absence of its MME, and any of the 200 may return with the phone's context. So a bound must either
drop a cancel that is promised, or refuse the ULRs of phones whose MMEs have died. Only an operator knows that a name is gone for good. Nothing is lost and no answer is wrong; a notice takes about 48 bytes. None is left to try.
