# A late copy undid a newer write on Cx or Sh

**Found by** an independent tester of Cx and Sh, a model, on real processes. A reviewer, also a model, found the UAR by reading.

**How it showed.** A failover's copy of an unsubscription ended a newer subscription, one of a PUR revived a deleted document, and one of a SAR brought old restoration data back. A copy of a UAR for capabilities let the former S-CSCF end its heir's registration.

**Cause.** Each rule had its own guard. The SNR and that UAR did not even carry the T flag, and a deletion left no mark.

**Fix.** [One guard for all](../late-writes-in-the-ims.md), from level 8 on.

**Cost.** A failover's write that would change anything is refused as in doubt for 70 s after any other write to that subscriber, also if its original never arrived. Each request has 9 more bytes, and each subscriber 19 for each application.

**Test.** `LateCopiesTest`. Its seven cases of a refusal failed without the fix. The tester's case no longer shows.
