"""Promise 2, and promise 3 for registrations."""

import math
from collections import defaultdict
from dataclasses import dataclass

from .. import diameter as d
from ..history import Call, Heard, History
from .linear import Operation, first_misfit
from .verdicts import Verdicts

# The promised 0.5 s inside the HSS, and 0.1 s for the way there.
STRAGGLER_SECONDS = 0.6


@dataclass
class Update:
    """One ULR, with all its transmissions."""

    host: str
    start: float
    calls: list[Call]

    @property
    def acknowledged(self) -> float:
        return min((c.answered for c in self.calls if c.result == d.SUCCESS), default=math.inf)

    @property
    def busy(self) -> bool:
        """3004 for a copy speaks for the original too. For an original, it cannot speak for later copies."""
        return all(c.result == d.BUSY for c in self.calls) or any(c.copy and c.result == d.BUSY for c in self.calls)

    def operation(self) -> Operation:
        return Operation(self.start, self.acknowledged, self.host, True, self.calls[0].unnoticed_delay)


def check(history: History, verdicts: Verdicts) -> None:
    for index, calls in history.by_subscriber(d.ULR, d.SRR).items():
        if index not in history.plan.part("loaded"):
            continue
        transmissions = defaultdict(list)
        for call in calls:
            if call.command == d.ULR:
                transmissions[call.host, call.end_to_end].append(call)
        updates = [Update(key[0], history.lost.get(key, sent[0].sent), sent) for key, sent in transmissions.items()]
        reads = [c for c in calls if c.command == d.SRR and c.result in (d.SUCCESS, d.ABSENT)]
        misfit = _check_order(verdicts, calls, updates, reads)
        _check_copies(verdicts, updates)
        if any(update.acknowledged < math.inf for update in updates):
            for sweep in history.sweeps:
                sites = {read.site for read in reads if read.sent >= sweep}
                lost = misfit is not None and misfit.start >= sweep
                verdicts.hold("durable", len(sites) >= 2 and not lost, *calls[-8:])
        if history.sweeps and reads and reads[-1].sent >= history.sweeps[-1]:
            _check_beliefs(verdicts, index, history.heard[index], updates, reads[-1].serving)


def _check_order(verdicts: Verdicts, calls: list[Call], updates: list[Update], reads: list[Call]) -> Operation | None:
    """One search tests three promises. If it fails, the rule that has to go names the broken one."""
    operations = [Operation(c.sent, c.answered, c.serving, False) for c in reads]
    operations += [u.operation() for u in updates if not u.busy or u.acknowledged < math.inf]
    refused = [u.operation() for u in updates if u.busy and u.acknowledged == math.inf]
    verdicts.checked["latest_mme"] += len(reads)
    verdicts.checked["take_back"] += len(updates)
    misfit = first_misfit(operations, STRAGGLER_SECONDS)
    if misfit:
        promise = "take_back"
        if first_misfit(operations):
            promise = "latest_mme" if first_misfit(operations + refused) else "busy"
        verdicts.hold(promise, False, misfit, *[c for c in calls if c.sent <= misfit.end][-25:])
    for update in updates:
        if update.busy:
            verdicts.hold("busy", update.acknowledged == math.inf, *update.calls)
    return misfit


def _check_copies(verdicts: Verdicts, updates: list[Update]) -> None:
    """A copy of a ULR that is known to be superseded never gets success."""
    for update in updates:
        for call in update.calls:
            if call.sent > (acknowledged := update.acknowledged):
                newer = [
                    u for u in updates if u.host != update.host and acknowledged < u.start < u.acknowledged < call.sent
                ]
                if newer:
                    verdicts.hold("take_back", call.result != d.SUCCESS, *update.calls, *newer[0].calls)


def _check_beliefs(
    verdicts: Verdicts, index: int, heard: list[Heard], updates: list[Update], serving: str | None
) -> None:
    for host, last in {each.host: each for each in heard}.items():
        own = [u for u in updates if u.host == host and not u.busy]
        if host == serving and last.cancel and own and own[-1].acknowledged == math.inf:
            verdicts.excused["a registered MME that last heard a CLR, whose last ULR got 3002 or no answer"] += 1
        else:
            evidence = [call for update in updates[-8:] for call in update.calls]
            kept = last.cancel != (host == serving)
            verdicts.hold("cancels", kept, f"{index} is at {serving}, but {last}", *evidence, *heard[-10:])
