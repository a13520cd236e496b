# Processes that are short of processors fail requests (open)

**Found by.** [The full audit](full-audit-exits-1.md), on 10 virtual cores of a machine whose load was 47 to 190.

**How it showed.** Requests failed with no fault, in a rolling restart, and at sites that a fault had spared. All failed closed: none had a wrong answer.
Each time, processes had just started or the background load was making up for an outage. AIRs that need no disk and no other site took up to 0.9 s, where they take about 5 ms, and the disk was not slow.

**Cause.** The warm-up ends after 5 s however little it has done, and with separate agents 107 of 133 had not played one attach. So cold code met the full load. Turns then outlast the timers that are meant for faults.

| A wait of | Is taken for | And so |
|---|---|---|
| 0.2 s on a link | A dead node | The agent repeats the call elsewhere. A PUR whose repeat is refused ends in doubt, with 3002. So did a subscriber's write, with 503. |
| 0.5 s for a ULR, in which a late heartbeat counts too | A straggler | It [yields to a ULR beside it](later-ulr-yields-to-an-earlier-one.md). |
| 0.5 s for a DWA, or of the agent's own | A [peer that is held up](agent-pause-refuses-updates.md) | A move gets 3002. |
| 0.1 s at a gate, for 10 s or beside one busy subscriber | An [overload](../../docs/development/overload.md), which it is | AIRs and ULRs get 3004. |

A PUT that competes for a number makes many calls in a row, so it can also outlast the audit's 3 s.

The logs show the starts, and peers that were held up. They do not give the reason of each refusal, so the row of each is inferred from its code and its time.

**Fixed: the write.** A PUT or DELETE is made on a version, so it takes effect once. The agent now takes a success from an attempt that it had given up, while the call's 1.6 s last. We had thought that this needed a new entry in the log.

**Fixed: the overload.** With three nodes on one core, the compiler took up to two thirds of it once refusals began, and [service fell to nothing](../slow-nodes.md).

**Not tried.** A warm-up that runs to its end would keep a site out for longer just when it is needed, and would not help against a backlog. Longer timers would break the second in which registration must resume.

**Tests.** `StarvedNodeTest.norDoesALongOne` failed before the first fix. Those of the two linked bugs are expected to fail. The last row is as designed.

**State.** Open for the PUR and the two linked bugs. The audit has no mark for it: its record cannot tell a starved machine from a product that has become slow.

## A short split in an overload

A chaos run at 190,000 requests a second broke "every site keeps authenticating in a split": site a failed 102 of 102 AIRs. The load had waited for a core 2.8 times as long as it ran. Only the run's own output is left, so this is inferred from that.

All nodes had just rebooted, and were overloaded before the split began: 91,267 requests had failed, and the AIRs' p99 was 2.4 s. The check counts the AIRs that are both sent and answered within the split, and those were 1,028 at all sites, or about 10 ms of the traffic.
In so short a time an overloaded site's only answers are refusals, since what it serves waits at its gate. So the 100% is the check's, and the refusals are the last row above.

We left the check as it is. An excuse for an overload would rest on the product's own word.
