# A read of an AMF's registration always says NR

**Found by** a tester, which was a model, on real processes.

**How it showed.** After a registration on NB-IoT, a GET of it had the `ratType` NR. The registration itself was judged by its true radio, but denying `nr` did not deny NR_U.

**Cause.** The schema demands a radio, and none was stored. The list of denied radios lacked NR_U.

**Fix.** From level 10 the registration has its radio, in the spare bits of a flag's byte, so that one on NR has the bytes that it had. Backups and the API hold it too. A name that TS 29.571 adds later still reads as NR, as does a registration from before the upgrade.

**Test.** `UdmTest.aReadOfARegistrationShowsItsRadio` and `AmfBackupTest` on real processes, `AmfsTest.eachPhoneOfAnAmfKeepsItsRadio`, and `RatTypesTest`.

**Cost.** An AMF takes one of a partition's 512 shared records for each radio.
