"""What the audit's peers, which are light senders, got while a flood overloaded the sites."""

from .. import diameter as d
from ..history import History
from ..record import SITES
from . import load
from .verdicts import Verdicts

REFUSALS = d.BUSY, d.NO_VECTOR, d.SHED


def check(history: History, verdicts: Verdicts) -> None:
    for fault, (status, said) in zip((f for f in history.faults if f.overloaded), history.floods):
        verdicts.hold("load", status == 0, said[-2000:])
        served, failed = load.served(said), sum(load.failures(said))
        calls = [c for c in history.calls if fault.start <= c.sent <= fault.until and SITES[c.site] not in fault.out]
        calls = [c for c in calls if c.index in history.plan.part("ledger")]  # No limit for one subscriber meets these.
        refused = sum(c.result in REFUSALS for c in calls)
        shares = f"{failed} of the flood's {served + failed} requests failed, and {refused} of our {len(calls)}"
        verdicts.notes.append(f"  {fault.start:7.1f} {fault.name}: {shares}" + ", so NO OVERLOAD" * (not failed))
        for call in calls:
            verdicts.hold("overload", call.result not in (0, d.UNKNOWN_FATE, *REFUSALS), fault, call)
