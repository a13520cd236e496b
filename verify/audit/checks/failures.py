"""Failed requests and lost connections. All are counted, also where a promise allows them."""

import math
from bisect import bisect_left
from collections import Counter
from itertools import pairwise

from .. import diameter as d
from ..history import Call, History, Http
from ..record import HUNG_UP, SITES, Fault
from . import doubt
from .known import known_refusals
from .service import RESUME_SECONDS
from .silence import Silences
from .verdicts import Verdicts

# The third site hears of a commit within this time.
COMMIT_NEWS = 0.1


def check(history: History, verdicts: Verdicts) -> None:
    calls = sorted((call for call in history.calls + history.cx if not call.copy), key=lambda call: call.sent)
    failed = [call for call in calls if _failed(call)]
    refused = Counter(call.status for call in history.http if _failed(call))
    verdicts.notes.append(f"{len(failed)} of {len(calls)} first transmissions failed: {_counts(failed)}")
    verdicts.notes.append(f"{refused.total()} of {len(history.http)} HTTP calls failed: {dict(refused)}")
    if not history.faults:
        return
    faults = sorted(history.faults, key=lambda fault: fault.start)
    starts = [fault.start for fault in faults]
    # The audit closes its own connections after the last reading back.
    end = max(history.sweeps, default=math.inf)
    issues, doubted, silences = known_refusals(history), doubt.refusals(history), Silences(history)
    sent = [call.sent for call in calls]

    def hold(promise: str, call: Call | Http, *evidence: object) -> None:
        if id(call) in issues:
            verdicts.expect(*issues[id(call)])
        elif id(call) in doubted:
            verdicts.excused["a new number, or an SRR for one without a subscriber, while numbers were in doubt"] += 1
        elif silences.excuse(call):
            verdicts.excused["a 503 for a deletion or new keys, while a site was silent"] += 1
        else:
            verdicts.hold(promise, not _failed(call), *evidence, call)

    def between(start: float, until: float) -> list[Call | Http]:
        """By when they ended, since the next fault may strike a request that is under way."""
        diameter = (c for c in calls[bisect_left(sent, start) : bisect_left(sent, until)] if c.ended <= until)
        return [*diameter, *(c for c in history.http if start <= c.sent and c.answered <= until)]

    calms = [(0.0, starts[0])]
    calms += [(t + RESUME_SECONDS, min((s for s in starts if s > t), default=t)) for t in history.repairs]
    for start, until in calms:
        for call in between(start, until):
            hold("calm", call)
    for time, ended in history.repairs.items():
        if ended is not None:
            verdicts.hold("running", not ended, f"{ended} by {time:.1f}")
    verdicts.notes.append("Failures from each fault until the next, at the sites and peers that it spared:")
    for fault, (start, until) in zip(faults, pairwise([*starts, end])):
        spared = [c for c in between(start, until) if _is_spared(c, fault)]
        for call in spared:
            if _may_be_unknown_at_the_last_site(history, call, fault):
                verdicts.excused["a 4181 at the last site left, for a subscriber that was deleted or just created"] += 1
            elif fault.overloaded and call.sent < fault.until and _is_shed_as_a_flood(history, call):
                verdicts.excused["a refusal in an overload, for a subscriber with over 20 requests a second"] += 1
            elif fault.harmless or _must_be_served(call, fault):
                hold("harmless" if fault.harmless else "spared", call, fault)
        _note(verdicts, fault, [c for c in spared if isinstance(c, Call)])
        touched = fault.stopped + fault.restarted + fault.rebuilt
        closes = [c for c in history.closes if start <= c.time < until and SITES[c.site] not in touched]
        closes = [c for c in closes if c.error != HUNG_UP]
        verdicts.hold("connections", not closes, fault, *closes[:8])
    silences.check(verdicts)


def _failed(call: Call | Http) -> bool:
    if isinstance(call, Http):
        return not 0 < call.status < 500
    return call.result in (0, d.UNKNOWN_FATE, d.BUSY, d.NO_VECTOR, d.SHED)


def _is_shed_as_a_flood(history: History, call: Call | Http) -> bool:
    if not isinstance(call, Call) or call.result not in (d.BUSY, d.NO_VECTOR) or call.reason:
        return False
    return any(call.index in history.plan.part(part) for part in ("hot", "contended"))


def _needs_no_other_site(call: Call) -> bool:
    return call.command == d.AIR and not call.resynchronises


def _counts(failed: list[Call]) -> dict[str, int]:
    return dict(Counter(f"{d.NAMES[c.command]} {abs(c.result) or 'unanswered'}" for c in failed).most_common())


def _may_be_unknown_at_the_last_site(history: History, call: Call | Http, fault: Fault) -> bool:
    """Such a site has no keys, and 5001 would be a guess. A subscriber that it must hold is never excused."""
    if not (isinstance(call, Call) and call.command == d.AIR and call.result == d.NO_VECTOR):
        return False
    if len(set(fault.stopped)) != 2 or not fault.crashes or call.answered < max(fault.crashes.values()):
        return False
    left_alone = max(fault.crashes.values())
    waivers = (c.time for c in history.commands if c.words.startswith("site waive") and c.status == 0)
    if any(left_alone < time < call.sent - RESUME_SECONDS for time in waivers):
        return False
    own = [c for c in history.http if c.subscriber == call.index]
    if any(c.method == "PUT" and c.status // 100 == 2 and left_alone < c.sent and c.answered < call.sent for c in own):
        return False
    writes = [c for c in own if c.sent < left_alone]
    stored = max((c for c in writes if c.method == "PUT" and c.status // 100 == 2), key=lambda c: c.sent, default=None)
    deletions = (c for c in writes if c.method == "DELETE" and (c.status // 100 == 2 or c.in_doubt))
    if any(stored is None or stored.sent < c.answered for c in deletions):
        return True
    is_new = stored is not None and stored.status == 201
    return is_new and stored.site != call.site and stored.answered > left_alone - COMMIT_NEWS


def _is_spared(call: Call | Http, fault: Fault) -> bool:
    return SITES[call.site] not in fault.out and not (isinstance(call, Call) and call.host in fault.peers)


def _must_be_served(call: Call | Http, fault: Fault) -> bool:
    if isinstance(call, Call) and _needs_no_other_site(call):
        return True
    reads = isinstance(call, Call) and call.command in (d.AIR, d.SRR)
    return len(fault.out) <= 1 and (reads or call.sent > fault.sure + RESUME_SECONDS)


def _note(verdicts: Verdicts, fault: Fault, spared: list[Call]) -> None:
    """Until the next fault, so the repair is included."""
    if failed := [call for call in spared if _failed(call)]:
        when = f"sent {failed[0].sent - fault.start:.1f} to {failed[-1].sent - fault.start:.1f} s into it"
        verdicts.notes.append(f"  {fault.start:7.1f} {fault.name}: {_counts(failed)} of {len(spared)}, {when}")
