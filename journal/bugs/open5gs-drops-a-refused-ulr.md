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

**State.** A limit up to that MME's last release. No answer that the standard allows gets through.

## Once it passes the refusal on

Commit 832d23668 of its main branch mends that, and `emm_cause_from_diameter` then decides: #42 for 3004, #15 for 3002 and #17 for 5012. That too was read and not run. With our defaults, a split of ten seconds would have parked phones for hours.

**Fix.** A peer whose Product-Name is `freeDiameter` gets 5012 for both on S6a, also in place of a route's 3002 and a next hop's refusal. Its entry's own codes come first.
A freeDiameter that relays has the same name, and the MMEs behind it may try another way after 3004. So it keeps the usual codes if it is known as a relay, or once it carries another host. `RetryCodesTest` has these cases.

**Rejected.** 5012 for every MME would keep the others from trying another site.
