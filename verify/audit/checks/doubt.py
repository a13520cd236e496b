"""The alarm NUMBERS_IN_DOUBT: when it may stand, and what may be refused meanwhile."""

import math
from bisect import bisect_left

from .. import diameter as d
from ..history import Call, History, Http
from ..record import SURVEY_SECONDS
from .verdicts import Verdicts

# The manual's pace mends a lab's subscribers in a quarter of this.
MENDING_SECONDS = 30


def check(history: History, verdicts: Verdicts) -> None:
    losses = [fault.start for fault in history.faults if fault.rebuilt]
    spans = [(start, min((t for t in history.repairs if t > start), default=math.inf)) for start in losses]
    for time in history.doubts:
        caused = any(start < time < repaired + MENDING_SECONDS for start, repaired in spans)
        verdicts.hold("mending", caused, f"the alarm stood at {time:.1f}")


def excuses(history: History, call: Call | Http) -> bool:
    """A PUT that stored nothing, or a query for a number that may lead to nobody, while the alarm stood."""
    if isinstance(call, Http):
        refused = call.method == "PUT" and call.status == 503 and not call.in_doubt
    else:
        refused = call.command == d.SRR and call.result == d.BUSY and call.index in history.plan.part("churn")
    if not refused:
        return False
    slack = 2 * SURVEY_SECONDS
    return bisect_left(history.doubts, call.sent - slack) < bisect_left(history.doubts, call.answered + slack)
