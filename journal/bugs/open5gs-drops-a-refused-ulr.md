# Open5GS's MME drops a refusal of its ULR

**Found by.** A reader of that MME's source, at version 2.7.7.

**How it shows.** The MME discards the ULA, so the phone hears nothing until its own timer ends.

**Cause.** `mme_s6a_ula_cb` in its `src/mme/mme-fd-path.c` passes an answer on only if it has ULA-Flags, and Subscription-Data with an AMBR and an APN-Configuration-Profile.
It demands those whatever the result. We read it again at commit 8f25f3bea, and did not run it.

| Default on our side | Verdict |
|---|---|
| Another result code, or ULA-Flags alone | Dropped all the same. ULA-Flags would only make our test pass. |
| A subscription with each refusal | TS 29.272 allows it only with success. It would be invented for an unknown subscriber or a busy site, and another MME might serve a phone that may not roam. |

**Test.** `RefusedUlrTest` shows that a refusal holds nothing of a success.

**State.** A limit. No code was tried, because no answer that the standard allows gets through. No fix is left to try here: it belongs in that MME.
