"""The alarm NUMBERS_IN_DOUBT: when it may stand, and what may be refused meanwhile."""

import math
from bisect import bisect_left

from .. import diameter as d
from ..history import Call, History, Http
from ..record import SURVEY_SECONDS
from .provisioning import holdings_of, operation_of
from .verdicts import Verdicts

# The manual's pace mends a lab's subscribers in a quarter of this.
MENDING_SECONDS = 30


def check(history: History, verdicts: Verdicts) -> None:
    losses = [fault.start for fault in history.faults if fault.rebuilt]
    spans = [(start, min((t for t in history.repairs if t > start), default=math.inf)) for start in losses]
    for time in history.doubts:
        caused = any(start < time < repaired + MENDING_SECONDS for start, repaired in spans)
        verdicts.hold("mending", caused, f"the alarm stood at {time:.1f}")


def refusals(history: History) -> set[int]:
    """The ids of those that the alarm allows: a PUT of a new number, and a query for one that may lead to nobody."""
    holdings, calls, slack = holdings_of(history), history.http_by_subscriber(), 2 * SURVEY_SECONDS

    def meets_the_alarm(call: Call | Http) -> bool:
        return bisect_left(history.doubts, call.sent - slack) < bisect_left(history.doubts, call.answered + slack)

    puts = (c for c in history.http if c.method == "PUT" and c.status == 503 and not c.in_doubt and meets_the_alarm(c))
    queries = (c for c in history.of(d.SRR) if c.result == d.BUSY and meets_the_alarm(c))
    return {id(c) for c in puts if not _keeps_its_number(c, calls[c.subscriber])} | {
        id(c)
        for c in queries
        if c.index in history.plan.part("churn")
        and not any(held.start <= c.sent and c.answered <= held.end for held in holdings[c.msisdn])
    }


def _keeps_its_number(put: Http, calls: list[Http]) -> bool:
    earlier = (operation_of(call) for call in calls if call.sent < put.answered)
    last = max(filter(None, earlier), key=lambda operation: operation.start, default=None)
    return last is not None and last.end < put.sent and last.value == put.msisdn
