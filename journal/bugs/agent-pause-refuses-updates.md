# After an agent's pause of over half a second, plain updates got 3002

**Found by.** An independent tester, as a lead. We reproduced it in the simulator.

**How it showed.** After a pause of 0.57 s, PURs and some ULRs got 3002, and so did those ULRs' retransmissions.

**Cause.** While an agent's machine stands still, the peer's TCP may back off, so what arrives next may be older than it looks. Such requests count as held up.
A held-up ULR was dated by the peer's last answer. A held-up PUR counted as a retransmission, and so yielded to any registration of the last 70 s.

**Fix.** A held-up PUR is dated as the ULR is. No entry has a new field or effect, and no cost is known.

A NOR that removes SMS, or an RDR for a failed text, cannot be dated in its entry, since an RDR's other rules read the same 70 s. It still yields as a retransmission. Its replica is then current, and
[sends it again](slow-report-is-refused.md) if it can undo nothing since the peer's last answer. That costs one more entry.

**What is left.** An update still gets 3002 or 3004 if the registration that it would undo came after the peer's last answer, which is up to a second before the pause.
It may have been sent before that registration, and [nothing shows whether it was](delayed-ulr-takes-the-phone-back.md). Its retransmission then meets the rule of 70 s.

The kernel's times of arrival would not help. They say when a request had come, and the rule needs a time before which it had not been sent. Only an answer to a request of ours gives that, and a paused agent sends none.
So take two runs in which the agent reads the same bytes at the same times. In one, a ULR left just after another MME's registration, and must stand. In the other it left before, was held on its way, and must yield.

**Test.** `ShortAbsenceTest.aPauseOfAnAgentCostsNoPur`, `aPauseOfAnAgentCostsNoRemovalFromSms` and `aPauseOfAnAgentCostsNoReportOfAFailedText` failed without the fixes. Two more hold the refusals that must stay. `aMoveThatWaitedInAPauseMayYieldAndItsRepeatIsServed` shows the limit.

**State.** Fixed, but for a request that may overlap a registration. For that no fix is possible.
