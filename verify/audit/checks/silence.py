"""New keys and deletions get 503 while a site is silent, and take effect at the other two (promise 3)."""

import math
from collections import defaultdict

from ..history import Call, History, Http
from ..record import SITES, SUSPENSION_SECONDS, Fault
from .linear import Operation, first_misfit
from .provisioning import operation_of
from .verdicts import Verdicts

# Such a change waits this long for the third site.
WAIT_SECONDS = 1.5


class Silences:
    def __init__(self, history: History) -> None:
        self._calls, self._finalized = history.http_by_subscriber(), history.finalized
        self._spans: list[tuple[float, float]] = []
        """Each site's, until its repair or its suspension."""
        repaired = dict.fromkeys(SITES, -math.inf)
        for fault in sorted(history.faults, key=lambda fault: fault.start):
            for site in (site for site in _silenced_by(fault) if repaired[site] < fault.start):
                repaired[site] = min((time for time in history.repairs if time > fault.start), default=math.inf)
                self._spans.append((fault.start, min(repaired[site], fault.sure + SUSPENSION_SECONDS)))
        self._excused: defaultdict[int, set[Http]] = defaultdict(set)

    def excuse(self, call: Call | Http) -> bool:
        if not (isinstance(call, Http) and call.status == 503 and call.in_doubt):
            return False
        since = min((start for start, end in self._spans if start < call.answered and call.sent < end), default=None)
        if since is None or call.answered - call.sent < WAIT_SECONDS or not self._ends_keys(call, since):
            return False
        self._excused[call.subscriber].add(call)
        return True

    def check(self, verdicts: Verdicts) -> None:
        """What was excused must fit the subscriber's other calls as if it had succeeded."""
        for index, excused in self._excused.items():
            operations = [
                Operation(call.sent, call.answered, call.msisdn, True) if call in excused else operation_of(call)
                for call in self._calls[index]
            ]
            misfit = first_misfit([each for each in operations if each])
            before = [call for call in self._calls[index] if misfit and call.sent <= misfit.end]
            verdicts.hold("provisioning", not misfit, "a 503 beside a silent site took no effect", *before[-8:])

    def _ends_keys(self, call: Http, since: float) -> bool:
        """A subscriber always gets the same keys, so they are new only after a deletion that the site may lack."""
        deletions = (c for c in self._calls[call.subscriber] if c.method == "DELETE")
        # An earlier release acknowledges one without the third site.
        deletions = (c for c in deletions if c.in_doubt or c.status == 200 and c.sent < self._finalized)
        return call.method in ("PUT", "DELETE") and any(since < c.answered and c.sent <= call.sent for c in deletions)


def _silenced_by(fault: Fault) -> set[str]:
    """A rolling restart silences each node in turn, and a resize none."""
    return fault.out | set("" if fault.partial else fault.restarted)
