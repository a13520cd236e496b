"""Which refusals are those of an open bug. Only the record decides."""

import math
from collections import defaultdict

from .. import diameter as d
from ..history import Call, History, Http
from ..record import BLOCK_SECONDS, SITES, Fault
from .issues import Issue
from .service import RESUME_SECONDS

# A ULR that waits for the answer to a notice is refused after a second.
NOTICE_WAIT = 0.9
# A ULR yields from this age on.
STRAGGLER = 0.5
# An agent gives a call up after this time. Such a 3002 is no sign that the ULR yielded.
CALL_LIMIT = 1.5
ROUND_TRIP = 0.06
# A PUR that no site can place has asked each twice: two round trips at each of the others, and one at home.
TWO_ROUNDS, TWO_ROUNDS_ELSEWHERE = 10 * ROUND_TRIP, 8 * ROUND_TRIP
LOSSY = "lossy_links", "loss_and_kill"

Case = tuple[Issue, *tuple[object, ...]]
"""A bug, the refused call, and what else of the record shows it."""


def known_refusals(history: History) -> dict[int, Case]:
    """By the id of each call."""
    cases = {}
    writes = defaultdict(list)
    for write in (c for c in history.http if c.method != "GET"):
        writes[write.subscriber].append(write)
    for index, calls in history.by_subscriber(d.ULR, d.PUR).items():
        # One that was refused has changed nothing, so nothing can yield to it.
        updates = [c for c in calls if c.command == d.ULR and c.result != d.BUSY]
        for call in (c for c in calls if c.result in (d.BUSY, d.UNKNOWN_FATE) and not c.copy):
            if call.command == d.PUR:
                case = _of_a_pur(history, call, updates)
            else:
                case = _of_a_ulr(history, call, updates, writes[index])
            if case:
                cases[id(call)] = case
    for call in (c for c in history.cx if _may_have_lost_its_rtr(history, c)):
        cases[id(call)] = Issue.LOST_NOTICE, call
    return cases


def _may_have_lost_its_rtr(history: History, call: Call) -> bool:
    """An S-CSCF that was replaced is held back as an MME is."""
    if call.reason != d.NOTICE_IN_FLIGHT or call.answered - call.sent <= NOTICE_WAIT:
        return False
    writes = (c for c in history.cx if c.index == call.index and c.command in (d.MAR, d.SAR))
    updates = [c for c in writes if c.result in (0, d.SUCCESS) or c.reason == d.UNCONFIRMED]
    return _may_have_lost_a_notice(history, call, _changes_since_it_served(call, updates, []))


def _of_a_pur(history: History, call: Call, updates: list[Call]) -> Case | None:
    if (call.result, call.reason) != (d.BUSY, d.STRAGGLER):
        return None
    restarting = any(SITES[call.site] in f.restarted and f.start < call.sent < f.until for f in history.faults)
    splits = [f for f in history.faults if f.split and f.start < call.answered and call.sent < f.until + RESUME_SECONDS]
    for ulr in (c for c in updates if c.host == call.host and c.site != call.site and _overlap(c, call)):
        if any(_may_part(split, call.site, ulr.site) for split in splits):
            return Issue.PUR_ACROSS_A_CUT, call, ulr
        just_before = ulr.result == d.SUCCESS and max(ulr.sent, ulr.answered - ROUND_TRIP) < call.sent
        if just_before and call.answered - call.sent > (TWO_ROUNDS_ELSEWHERE if restarting else TWO_ROUNDS):
            return Issue.PUR_BEFORE_A_ULA, call, ulr
    return None


def _of_a_ulr(history: History, call: Call, updates: list[Call], writes: list[Http]) -> Case | None:
    took = call.answered - call.sent
    if took <= STRAGGLER:
        return None
    blocked = _may_have_lost_a_notice(history, call, _changes_since_it_served(call, updates, writes))
    if blocked and (call.result, call.reason) == (d.BUSY, d.NOTICE_IN_FLIGHT) and took > NOTICE_WAIT:
        return Issue.LOST_NOTICE, call
    if took >= CALL_LIMIT or call.reason not in (d.STRAGGLER, d.UNCONFIRMED):
        return None
    # What it yields to is before it in the log, which takes a trip between two sites.
    in_time = (c for c in updates if c.sent + ROUND_TRIP / 2 < call.answered)
    beside = [c for c in in_time if c.result == d.SUCCESS and _overlap(c, call)]
    if any(f.name in LOSSY and f.start < call.answered and call.sent < f.until for f in history.faults):
        return _of_a_slow_ulr(call, beside)
    if not blocked or call.result != d.BUSY:
        return None
    # A lost notice holds up only its own MME's ULRs, and a prompt later one would have had them served.
    slow = (c for c in beside if c.answered - c.sent > STRAGGLER)
    held_up = [c for c in beside if c.host == call.host]
    held_up += (c for c in slow if _may_have_lost_a_notice(history, c, _changes_since_it_served(c, updates, writes)))
    return _of_a_slow_ulr(call, [c for c in held_up if c.sent < call.sent])


def _overlap(one: Call, other: Call) -> bool:
    return one.sent < other.ended and other.sent < one.ended


def _of_a_slow_ulr(call: Call, beside: list[Call]) -> Case | None:
    """One replica serves a ULR after an earlier one of its own. An agent that has turned to another says 3002."""
    for ulr in beside:
        if ulr.sent > call.sent:
            return Issue.OVERTAKEN_ULR, call, ulr
        if ulr.site != call.site or call.result == d.UNKNOWN_FATE:
            return Issue.LATER_ULR, call, ulr
    return None


def _may_part(split: Fault, site: int, other: int) -> bool:
    """One that names no site may have struck any link."""
    struck = split.alone + split.impaired or SITES
    return SITES[site] in struck or SITES[other] in struck


def _may_have_lost_a_notice(history: History, call: Call, changes: list[Call | Http]) -> bool:
    """Whether a fault, or its repair, struck while a notice of one of these changes can have been on its way."""
    began = max((f.start for f in history.faults if f.start < call.answered and not f.harmless), default=None)
    if began is None:
        return False
    repaired = min((t for t in history.repairs if t > began), default=math.inf)
    changes = [c for c in changes if c.sent < repaired + RESUME_SECONDS]
    if not changes or call.sent >= repaired + BLOCK_SECONDS:
        return False
    heard = [*history.heard[call.index], *history.bars[call.index]]
    told = max((each.time for each in heard if each.host == call.host and each.time < call.sent), default=-math.inf)
    # A notice may be repeated once, so it is settled only when that time has passed too.
    settled = all(c.sent < told and max(told, c.ended) + BLOCK_SECONDS < began for c in changes)
    return not settled


def _changes_since_it_served(call: Call, updates: list[Call], writes: list[Http]) -> list[Call | Http]:
    """Those of another MME or the operator, since this MME had the phone or just before it came back."""
    updates = [c for c in updates if c.sent < call.answered]
    own = [c for c in updates if c.host == call.host and c.sent < call.sent]
    if not own:
        return []
    returned = max((c.sent for c in own if c.result == d.SUCCESS and c.answered < call.sent), default=-math.inf)
    since = max(own[0].sent, returned - BLOCK_SECONDS)
    moves = (c for c in updates if c.host != call.host and since < c.ended)
    return [*moves, *(c for c in writes if c.sent < call.answered and since < c.answered)]
