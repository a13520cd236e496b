# SRRs name an SMSF after the phone has left 5G

**Found by** a tester, which was a model.

**How it showed.** If an SMSF's DELETE was lost, SRRs went on naming it after its AMF's purge, a cancel, or a ULR of an MME without SMS. Each text then failed there first.

**Cause.** Only its own DELETE or the end of the service ended an SMSF's registration, though it reaches the phone only through an AMF.

**Fix.** From level 10 no answer or backup names an SMSF whose last write is older than the phone's leaving of its AMF. That compares two indexes that were stored already, so no event needs a rule of its own. A late registration of the SMSF yields to that leaving too.

**Rejected.** Ending the registration. An SMSF that has not heard of the leaving keeps its context, and need not register again when the phone returns. That phone would get no texts at all.

**Test.** In `AmfsTest`, the six tests from `norASilentOneAfterItsAmfsPurge` on, with a planted bug.

**Cost.** A purge that is wrongly believed now holds texts back, as an MME's does. An SRR of a phone that has an SMSF takes a few more look-ups, and any other takes none.
