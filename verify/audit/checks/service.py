"""Promise 4, the time that a handover takes, and what holds for every answer."""

import math
from collections import Counter

from .. import diameter as d
from ..history import Call, History
from ..record import SITES, Fault
from .issues import Issue
from .verdicts import Verdicts

RESUME_SECONDS = 1.0
# A request may wait this long at an overloaded site.
OVERLOAD_SECONDS = 1.5
REBOOT_IN_SPLIT = "reboot_in_split"
TRANSIENT = {0, d.UNKNOWN_FATE, d.BUSY}
EXPECTED = {
    d.AIR: TRANSIENT | {d.SUCCESS, d.USER_UNKNOWN, d.NO_VECTOR},
    d.ULR: TRANSIENT | {d.SUCCESS, d.USER_UNKNOWN},
    d.SRR: TRANSIENT | {d.SUCCESS, d.USER_UNKNOWN, d.ABSENT, d.SHED},
}


def check(history: History, verdicts: Verdicts) -> None:
    loaded, stories = history.plan.part("loaded"), history.plan.part("stories")
    for call in history.calls:
        right = not call.wrong and (call.index in stories or call.result in EXPECTED[call.command])
        right &= call.reason in d.PASSING_REASONS
        if call.index in loaded:
            verdicts.hold("known", call.result != d.USER_UNKNOWN, call)
            right &= call.command != d.ULR or not any(call.told)
            if call.command == d.SRR and call.result == d.SUCCESS:
                right &= call.serving is not None and call.imsi.endswith(call.msisdn[3:])
        verdicts.hold("right_answer", right, call.wrong, call)
        if call.command == d.SRR:
            verdicts.hold("shed", call.result != d.SHED, call)
    for stray in history.misaimed:
        verdicts.hold("right_answer", False, stray)
    results = Counter(abs(call.result) or "none" for call in history.calls)
    stall = max(history.stalls, default=0)
    verdicts.notes.append(
        f"{verdicts.run}: {len(history.faults)} faults, {len(history.http)} HTTP calls, Diameter results {dict(results)}; the audit's longest stall was {stall:.2f} s"
    )
    if history.skipped:
        verdicts.notes.append(f"SKIPPED for lack of time: {', '.join(history.skipped)}")
    waits = _registration_waits(history)
    for fault in history.faults:
        _check_split(history, verdicts, fault)
        _check_resumption(verdicts, fault, waits)
    if not history.faults:
        _note_outages(history, verdicts, waits)


def _check_split(history: History, verdicts: Verdicts, fault: Fault) -> None:
    if not fault.split:
        return
    loaded = history.plan.part("loaded")
    calls = [c for c in history.calls if fault.start <= c.sent <= fault.until and c.index in loaded]
    for site, letter in enumerate(SITES):
        here = [c for c in calls if c.site == site]
        if letter not in fault.stopped:
            # A resynchronisation may need the other sites.
            fetches = [c for c in here if c.command == d.AIR and not c.resynchronises]
            verdicts.hold("split", bool(fetches), fault, f"site {letter} took no AIR")
            if fault.name == REBOOT_IN_SPLIT and letter in fault.alone and _rebooted_alone(history, fault):
                served = {c.index for c in fetches if c.result == d.SUCCESS}
                verdicts.hold("split", bool(served), fault, "the node that did not reboot gave no vector either")
                refused = {id(c) for c in fetches if c.result == d.NO_VECTOR and c.index not in served}
                if refused:
                    verdicts.expect(Issue.LONE_REBOOT, fault, f"{len(refused)} AIRs got 4181")
                verdicts.hold("split", bool(refused), fault, "a known issue has gone: take its excuse out")
                fetches = [c for c in fetches if id(c) not in refused]
            for call in fetches:
                verdicts.hold("split", call.result == d.SUCCESS and call.answered - call.sent < 3, fault, call)
        if letter in fault.alone:
            for call in here:
                if call.command != d.AIR and fault.sure <= call.sent and call.answered <= fault.until:
                    verdicts.hold("alone", call.result in TRANSIENT, fault, call)


def _rebooted_alone(history: History, fault: Fault) -> bool:
    earlier = [f for f in history.faults if f.start < fault.start]
    last = max(earlier, key=lambda f: f.start, default=fault)
    return last.name == fault.name and last.restarted == fault.alone


def _registration_waits(history: History) -> list[tuple[Call, float]]:
    """Each ledger entry's first ULR, and how long its MME had to keep trying at that site."""
    waits = []
    ledger = history.plan.part("ledger")
    for index, calls in history.by_subscriber(d.ULR).items():
        if index in ledger:
            own = [c for c in calls if (c.host, c.site) == (calls[0].host, calls[0].site)]
            done = min((c.answered for c in own if c.result == d.SUCCESS), default=math.inf)
            waits.append((calls[0], done - calls[0].sent))
    return waits


def _check_resumption(verdicts: Verdicts, fault: Fault, waits: list[tuple[Call, float]]) -> None:
    out = fault.out
    during = [(c, wait) for c, wait in waits if fault.start <= c.sent <= fault.until and SITES[c.site] not in out]
    during = [(c, wait) for c, wait in during if c.host not in fault.peers]
    limit = OVERLOAD_SECONDS if fault.overloaded else RESUME_SECONDS
    if len(out) <= 1 and during:
        call, wait = max(during, key=lambda each: each[1])
        verdicts.notes.append(
            f"  {fault.start:7.1f} {fault.name} {''.join(out)}: the longest of {len(during)} registrations elsewhere took {wait:.2f} s"
        )
        verdicts.hold("resumes", wait <= limit, fault, f"{wait:.2f} s from", call)
    elif len(out) <= 1:
        verdicts.notes.append(f"  {fault.start:7.1f} {fault.name}: UNTIMED, since no new subscriber registered")


def _note_outages(history: History, verdicts: Verdicts, waits: list[tuple[Call, float]]) -> None:
    """With no faults marked, says when each site failed, for a reader who knows what was done."""
    loaded = history.plan.part("loaded")
    slow = [call for call, wait in waits if wait > 0.4]
    failed = [c for c in history.of(d.AIR) if c.result != d.SUCCESS and not c.resynchronises and c.index in loaded]
    for what, calls in (("registrations took over 0.4 s", slow), ("AIRs failed", failed)):
        for site, letter in enumerate(SITES):
            spells: list[list[float]] = []
            for time in sorted(c.sent for c in calls if c.site == site):
                if not spells or time - spells[-1][-1] > 2:
                    spells.append([])
                spells[-1].append(time)
            for spell in spells:
                when = f"for {spell[-1] - spell[0]:.2f} s from Unix time {history.unix_offset + spell[0]:.1f}"
                verdicts.notes.append(f"  site {letter}: {len(spell)} {what}, {when}")
