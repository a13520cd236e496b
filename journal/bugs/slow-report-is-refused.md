# A slow RDR or NOR was refused though it could undo nothing

**Found by.** The full audit, once in `cut`.

**How it showed.** An RDR for a full memory took 0.55 s as a link was cut, and got 3004. A ULR had ended just before it, and a PUR overlapped it.

**Cause.** A report that is half a second old yields to any registration or purge since it arrived. But a failed text's report undoes neither: it is already treated as perhaps older than the last ULR.
A NOR with ready-for-SM, which undoes nothing, had the same fault.

**Fix.** Entries do what they did. A replica whose report has yielded sends it again, dated after what it yielded to. For a failed text it does so only if no NOR or delivered text is among that,
and all of it came within the half second in which a prompt report would not have yielded either. A replica that may have missed such a report, as after a snapshot, refuses as before.

**What lost.** Success with no flag set, for every late report. A full memory beside a ULR would then fit neither order.

**Cost.** One more entry for such a report.

**Test.** `SlowReportTest`. Three of its four cases failed without the fix, and the fourth holds the refusal that must stay.
