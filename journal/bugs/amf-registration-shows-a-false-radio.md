# A read of an AMF's registration always says NR

**Open.** **Found by** a tester, which was a model, on real processes.

**How it shows.** After a registration on NB-IoT, a GET of it has the `ratType` NR. The registration itself is judged by its true radio.

**Cause.** The schema demands a radio, and none is stored.

**What a fix needs.** The radio in the AMF's record, which subscribers share, and so in snapshots, backups and the API, behind a level. That was not tried.

**Test.** `UdmTest.aReadOfARegistrationShowsItsRadio`, which is expected to fail.
