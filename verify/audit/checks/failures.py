"""Failed requests and lost connections. All are counted, also where a promise allows them."""

import math
from bisect import bisect_left
from collections import Counter
from itertools import pairwise

from .. import diameter as d
from ..clients import TIMEOUT_SECONDS
from ..history import Call, History
from ..record import BLOCK_SECONDS, HUNG_UP, SITES, Fault
from .verdicts import Verdicts


def check(history: History, verdicts: Verdicts) -> None:
    calls = _first_transmissions(history)
    failed = [call for call in calls if _failed(call)]
    refused = Counter(call.status for call in history.http if not 0 < call.status < 500)
    verdicts.notes.append(f"{len(failed)} of {len(calls)} first transmissions failed: {_counts(failed)}")
    verdicts.notes.append(f"{refused.total()} of {len(history.http)} HTTP calls failed: {dict(refused)}")
    if not history.faults:
        return
    faults = sorted(history.faults, key=lambda fault: fault.start)
    starts = [fault.start for fault in faults]
    # The audit closes its own connections after the last reading back.
    end = max(history.sweeps, default=math.inf)
    purges = _purges_that_may_yield(history)

    def between(start: float, until: float) -> list[Call]:
        """By when they ended, since the next fault may strike a request that is under way."""
        ended = (c for c in calls[bisect_left(sent, start) : bisect_left(sent, until)] if _ended(c) <= until)
        return [c for c in ended if id(c) not in purges]

    sent = [call.sent for call in calls]
    calms = [(0.0, starts[0])]
    calms += [(t + BLOCK_SECONDS, min((s for s in starts if s > t), default=t)) for t in history.repairs]
    for start, until in calms:
        for call in between(start, until):
            verdicts.hold("calm", not _failed(call), call)
    for time, ended in history.repairs.items():
        if ended is not None:
            verdicts.hold("running", not ended, f"{ended} by {time:.1f}")
    if purges:
        verdicts.excused["a PUR that got 3004 while another change of its subscriber was under way"] += len(purges)
    verdicts.notes.append("Failures from each fault until the next, at the sites and peers that it spared:")
    for fault, (start, until) in zip(faults, pairwise([*starts, end])):
        _check_spared(verdicts, fault, between(start, until))
        touched = fault.stopped + fault.restarted + fault.rebuilt
        closes = [c for c in history.closes if start <= c.time < until and SITES[c.site] not in touched]
        closes = [c for c in closes if c.error != HUNG_UP]
        verdicts.hold("connections", not closes, fault, *closes[:8])


def _failed(call: Call) -> bool:
    return call.result in (0, d.UNKNOWN_FATE, d.BUSY, d.NO_VECTOR, d.SHED)


def _needs_no_other_site(call: Call) -> bool:
    return call.command == d.AIR and not call.resynchronises


def _ended(call: Call) -> float:
    return min(call.answered, call.sent + TIMEOUT_SECONDS)


def _counts(failed: list[Call]) -> dict[str, int]:
    return dict(Counter(f"{d.NAMES[c.command]} {abs(c.result) or 'unanswered'}" for c in failed).most_common())


def _first_transmissions(history: History) -> list[Call]:
    """Without those that their own copy raced from the start, since either may then count as superseded."""
    loaded, stories = history.plan.part("loaded"), history.plan.part("stories")
    copied = {(c.host, c.end_to_end): c.sent for c in reversed(history.calls) if c.copy}
    calls = (c for c in history.calls if (c.index in loaded or c.index in stories) and not c.copy)
    return [c for c in calls if copied.get((c.host, c.end_to_end), math.inf) > c.sent + 0.01]


def _purges_that_may_yield(history: History) -> set[int]:
    return {
        id(purge)
        for calls in history.by_subscriber(d.ULR, d.PUR, d.NOR, d.RDR).values()
        for purge in calls
        if purge.command == d.PUR and purge.result == d.BUSY and not purge.copy
        if any(c is not purge and c.sent < purge.answered and purge.sent < _ended(c) for c in calls)
    }


def _check_spared(verdicts: Verdicts, fault: Fault, calls: list[Call]) -> None:
    """Until the next fault, so the repair is included."""
    spared = [c for c in calls if SITES[c.site] not in fault.out and c.host not in fault.peers]
    for call in spared:
        if fault.harmless:
            verdicts.hold("harmless", not _failed(call), fault, call)
        elif call.command in (d.AIR, d.SRR) and (len(fault.out) <= 1 or _needs_no_other_site(call)):
            verdicts.hold("spared", not _failed(call), fault, call)
    if failed := [call for call in spared if _failed(call)]:
        when = f"sent {failed[0].sent - fault.start:.1f} to {failed[-1].sent - fault.start:.1f} s into it"
        verdicts.notes.append(f"  {fault.start:7.1f} {fault.name}: {_counts(failed)} of {len(spared)}, {when}")
