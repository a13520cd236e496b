"""Failed requests and lost connections, also where a promise allows them."""

import math
from collections import Counter
from itertools import pairwise

from .. import diameter as d
from ..clients import TIMEOUT_SECONDS
from ..history import Call, History
from ..record import SITES, Fault
from .verdicts import Verdicts

NAMES = {d.AIR: "AIR", d.ULR: "ULR", d.SRR: "SRR"}


def check(history: History, verdicts: Verdicts) -> None:
    if not history.faults:
        return
    faults = sorted(history.faults, key=lambda fault: fault.start)
    calls = _first_transmissions(history)
    for call in calls:
        if min(call.answered, call.sent + TIMEOUT_SECONDS) <= faults[0].start:
            verdicts.hold("calm", not _failed(call), call)
    failed = [call for call in calls if _failed(call)]
    verdicts.notes.append(f"{len(failed)} of {len(calls)} first transmissions failed. At sites that a fault spared:")
    # The audit closes its own connections after the last reading back.
    end = max(history.sweeps, default=math.inf)
    for fault, (start, until) in zip(faults, pairwise([fault.start for fault in faults] + [end])):
        _note(verdicts, fault, [call for call in failed if start <= call.sent < until])
        touched = fault.stopped + fault.restarted + fault.rebuilt
        closes = [c for c in history.closes if start <= c.time < until and SITES[c.site] not in touched]
        verdicts.hold("connections", not closes, fault, *closes[:8])


def _failed(call: Call) -> bool:
    return call.result not in (d.SUCCESS, d.ABSENT)


def _first_transmissions(history: History) -> list[Call]:
    """Without those that their own copy raced from the start, since either may then count as superseded."""
    loaded = history.plan.part("loaded")
    copied = {(c.host, c.end_to_end): c.sent for c in reversed(history.calls) if c.copy}
    calls = (c for c in history.calls if c.index in loaded and not c.copy)
    return [c for c in calls if copied.get((c.host, c.end_to_end), math.inf) > c.sent + 0.01]


def _note(verdicts: Verdicts, fault: Fault, failed: list[Call]) -> None:
    """Counts until the next fault, so the repair is included."""
    spared = [c for c in failed if SITES[c.site] not in fault.stopped + fault.alone and c.host != fault.deaf]
    if spared:
        counts = Counter(f"{NAMES[c.command]} {abs(c.result) or 'unanswered'}" for c in spared)
        last = f"the last was sent {spared[-1].sent - fault.start:.1f} s into it"
        verdicts.notes.append(f"  {fault.start:7.1f} {fault.name}: {dict(counts)}; {last}")
