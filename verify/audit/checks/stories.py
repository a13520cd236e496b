"""Bars, purges, notifications, reports and alerts: each subscriber's calls must fit one order."""

import functools
import math
from collections import defaultdict
from collections.abc import Iterator

from .. import diameter as d
from ..history import Call, History, Http, short
from .registration import STRAGGLER_SECONDS
from .subscriber import UNDOING, State, Step, by_itself, outcomes, owed_alerts
from .verdicts import Verdicts

# A PUR undoes no registration made since it arrived. This is for its way to the agent.
PUR_SECONDS = 0.08


def check(history: History, verdicts: Verdicts) -> None:
    diameter, http = history.by_subscriber(d.ULR, d.SRR, d.PUR, d.NOR, d.RDR), defaultdict(list)
    for call in history.http:
        if call.subscriber in history.plan.part("stories"):
            http[call.subscriber].append(call)
    for index, (created, *calls) in http.items():
        if created.status != 201:
            continue
        steps = sorted([*_diameter_steps(diameter[index]), *_http_steps(calls)], key=lambda step: step.start)
        steps = [step._replace(finalized=step.start > history.finalized) for step in steps]
        # From level 7 on, each alert is sent until it has been accepted twice.
        copies = 2 if created.sent > history.finalized else 1
        alerts = {centre: times[-copies] for centre, times in history.alerts[index].items() if len(times) >= copies}
        evidence = f"subscriber {index}", *map(_describe, steps)
        verdicts.checked["stories"] += len(steps)
        if not _fits(steps):
            misfit = next(s for n, s in enumerate(steps) if not _fits(_ended_by(steps, s.end)))
            verdicts.hold("stories", False, f"no order has {_describe(misfit)}", *evidence)
        elif not _fits(steps, STRAGGLER_SECONDS):
            verdicts.hold("take_back", False, *evidence)
        elif history.sweeps and calls and calls[-1].sent >= history.sweeps[-1]:
            _check_purges(history, verdicts, steps, evidence)
            verdicts.hold(
                "alerts", _fits(steps, STRAGGLER_SECONDS, alerts), *evidence, f"ALRs: {history.alerts[index]}"
            )
            if shown := [c.shown for c in calls if c.shown and c.sent >= history.sweeps[-1]]:
                _check_beliefs(history, verdicts, index, steps, shown[-1], evidence)


def _describe(step: Step) -> str:
    tried = f" of {short(step.tried)}" if step.tried else ""
    return f"{step.start:.3f}..{step.end:.3f} {step.action}{'+T' * step.copy} {short(step.host)}{tried}: {step.told}"


def _ended_by(steps: list[Step], time: float) -> list[Step]:
    return [s if s.end <= time else s._replace(end=math.inf, told=None) for s in steps if s.start <= time]


def _diameter_steps(calls: list[Call]) -> Iterator[Step]:
    originals: dict[tuple[str, int], Call] = {}
    for call in calls:
        original = originals.setdefault((call.host, call.end_to_end), call)
        unknown = call.result in (0, d.UNKNOWN_FATE)
        if (
            call.result == d.BUSY
            or (call.command, call.result) == (d.SRR, d.SHED)
            or unknown
            and call.action == "query"
        ):
            continue
        end, told = (math.inf, None) if unknown else (call.answered, (call.result, *call.told))
        latest = original.sent + original.unnoticed_delay
        marks = call.copy, call.enforces, call.tried
        yield Step(call.sent, end, call.action, call.host, told, original.sent, latest, *marks)


def _http_steps(calls: list[Http]) -> Iterator[Step]:
    for call in calls:
        if call.status == 404 or call.status // 100 == 2:
            told = (404,) if call.status == 404 else call.shown or ()
            yield Step(call.sent, call.answered, call.action, "", told, call.sent, call.sent)
        elif call.in_doubt:
            yield Step(call.sent, math.inf, call.action, "", None, call.sent, call.sent)


def _fits(steps: list[Step], allowance: float = math.inf, alerts: dict[str, float] | None = None) -> bool:
    """Whether some order explains every answer, and has no alert fall due after its centre's last one."""

    @functools.cache
    def search(left: frozenset[int], state: State) -> bool:
        horizon = min((steps[n].end for n in left), default=math.inf)
        if horizon == math.inf:
            return True
        for n in sorted((n for n in left if steps[n].start <= horizon), key=lambda n: steps[n].end):
            step = steps[n]
            for told, after in outcomes(state, step):
                late = step.action in UNDOING and state.registered > step.latest + allowance and after != state
                same_mme = step.action == "register" and step.host == state.mme
                # Such a report only has its centre try again.
                redirected = step.tried and told == (d.SUCCESS, state.mme)
                unalerted = alerts is not None and any(
                    step.start > alerts.get(centre, -math.inf) for centre in owed_alerts(state, after)
                )
                wrong = step.told not in (None, told) or late and not (same_mme or redirected) or unalerted
                if not wrong and search(left - {n}, after):
                    return True
        return any(search(left, after) for after in by_itself(state))

    return search(frozenset(range(len(steps))), State())


def _check_purges(history: History, verdicts: Verdicts, steps: list[Step], evidence: tuple[str, ...]) -> None:
    """A PUR's first transmission has a shorter allowance than a straggler, unless a bad path may have held it."""
    updates = [s.first_sent for s in steps if s.action == "register"]
    overtaken = [
        s
        for s in steps
        if s.action == "purge"
        and not s.copy
        and any(s.latest + PUR_SECONDS < sent < s.end for sent in updates)
        and not any(s.host in f.peers and f.start < s.end and s.start < f.until for f in history.faults)
    ]
    if overtaken:
        steps = [s._replace(latest=s.latest + PUR_SECONDS - STRAGGLER_SECONDS) if s in overtaken else s for s in steps]
        verdicts.hold("purges", _fits(steps, STRAGGLER_SECONDS), *evidence)


def _check_beliefs(
    history: History,
    verdicts: Verdicts,
    index: int,
    steps: list[Step],
    shown: tuple[object, ...],
    evidence: tuple[str, ...],
) -> None:
    """An MME forgets a phone when it hears a CLR, or sends a PUR."""
    barred, serving, _, held_as_purged, _ = shown
    evidence = *evidence, *map(str, history.heard[index]), *map(str, history.bars[index])
    for host, last in {each.host: each for each in history.heard[index]}.items():
        ulr = [s for s in steps if s.host == host and s.action == "register"][-1]
        purged = any(s.host == host and s.action == "purge" and s.start > last.time and not s.copy for s in steps)
        if host != serving:
            verdicts.hold("cancels", last.cancel or purged, f"it is at {serving}, but {last}", *evidence)
        elif ulr.told is not None and not purged:
            heard_bar = [bar.barred for bar in history.bars[index] if bar.host == host][-1]
            verdicts.hold("cancels", not last.cancel, f"it is at {serving}, but {last}", *evidence)
            enforced = heard_bar == barred and (ulr.enforces or not barred)
            verdicts.hold(
                "bars", enforced or last.cancel or bool(held_as_purged), f"barred is {barred} at {serving}", *evidence
            )
