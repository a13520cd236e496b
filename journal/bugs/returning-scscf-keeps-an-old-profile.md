# An S-CSCF that got a user back kept the old profile

**Found by** an independent tester of Cx and Sh, a model, on real processes.

**How it showed.** The phone left an S-CSCF that had lost its link, the service changed, and the phone returned before the RTR had gone out. That S-CSCF got neither an RTR nor a PPR.

**Cause.** Its MAR erased the RTR, and the row noted the present service as known.

**Fix.** From level 8 on, an RTR remembers the service that its S-CSCF holds. If that differs when the RTR is erased, a PPR takes its place.

**Test.** `ScscfNoticesTest.anScscfThatGetsAUserBackHearsOfAChangeThatItHasMissed` failed without the fix.
