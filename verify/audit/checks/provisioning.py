"""Promise 3 for subscribers and their numbers."""

import math
from collections import defaultdict
from itertools import pairwise
from typing import NamedTuple

from .. import diameter as d
from .. import sim
from ..history import History, Http
from .linear import Operation, first_misfit
from .registration import STRAGGLER_SECONDS
from .verdicts import Verdicts


class Holding(NamedTuple):
    """A time throughout which a subscriber surely had a number."""

    start: float
    end: float
    subscriber: int


def operation_of(call: Http) -> Operation | None:
    if call.status == 404:
        return Operation(call.sent, call.answered, None, False)
    if call.method in ("PATCH", "POST"):  # Neither names a number.
        return None
    if call.status // 100 == 2:
        return Operation(
            call.sent, call.answered, call.msisdn if call.method != "DELETE" else None, call.method != "GET"
        )
    if call.in_doubt:
        return Operation(call.sent, math.inf, call.msisdn, True)
    return None


def check(history: History, verdicts: Verdicts) -> None:
    fetches = history.by_subscriber(d.AIR)
    for index, calls in history.http_by_subscriber().items():
        operations = [op for op in map(operation_of, calls) if op]
        misfit = first_misfit(operations)
        verdicts.checked["provisioning"] += len(operations)
        if misfit:
            verdicts.hold("provisioning", False, misfit, *[c for c in calls if c.sent <= misfit.end][-12:])
        else:
            unknown = [Operation(c.sent, c.answered, None, False) for c in fetches[index] if c.result == d.USER_UNKNOWN]
            wrong = first_misfit(operations + unknown) if unknown else None
            verdicts.hold("known", wrong is None, f"subscriber {index}", wrong)
            if index in history.plan.part("late"):
                verdicts.hold("late_writes", first_misfit(operations, STRAGGLER_SECONDS) is None, *calls)
        if any(op.writes and op.end < math.inf for op in operations):
            for sweep in (time for time in history.sweeps if calls[0].sent < time):
                sites = {c.site for c in calls if c.sent >= sweep and c.status in (200, 404)}
                verdicts.hold("durable", len(sites) >= 2 and not (misfit and misfit.start >= sweep), *calls[-8:])
    _check_numbers(history, verdicts)


def holdings_of(history: History) -> defaultdict[str, list[Holding]]:
    """By number."""
    holdings: defaultdict[str, list[Holding]] = defaultdict(list)
    for index, calls in history.http_by_subscriber().items():
        seen = [c for c in calls if c.status // 100 == 2 or c.status == 404]
        for first, second in pairwise(seen):
            same = (first.msisdn, first.version) == (second.msisdn, second.version)
            if first.msisdn and same and second.method == "GET" and first.answered < second.sent:
                holdings[first.msisdn].append(Holding(first.answered, second.sent, index))
    return holdings


def _check_numbers(history: History, verdicts: Verdicts) -> None:
    queries = history.by_subscriber(d.SRR)
    for msisdn, held in holdings_of(history).items():
        latest = Holding(0, 0, -1)
        for holding in sorted(held):
            alone = latest.subscriber == holding.subscriber or latest.end < holding.start
            verdicts.hold("one_holder", alone, msisdn, latest, holding)
            latest = max(latest, holding, key=lambda each: each.end)
            for query in queries[int(msisdn[3:])]:
                if holding.start <= query.sent and query.answered <= holding.end:
                    verdicts.hold("known", query.result != d.USER_UNKNOWN, holding, query)
                    verdicts.hold("one_holder", query.imsi in ("", sim.imsi_of(holding.subscriber)), holding, query)
