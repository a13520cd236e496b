"""Which requests may fail in each step."""

from collections import Counter

from ... import diameter as d
from ...checks import load
from ...checks.verdicts import Verdicts
from ...clients import TIMEOUT_SECONDS
from ..customers import PHONES
from .log import Exchange, Log

FAILURES = 0, d.BUSY, d.UNKNOWN_FATE, d.SHED, d.NO_VECTOR
# A request of a step's last second may meet the next step's fault.
MARGIN_SECONDS = 1


def check(log: Log, verdicts: Verdicts) -> None:
    for _, command, status, said in log.notes["command"]:
        verdicts.hold("commands", status == 0, command, said)
    for _, ended, output in log.notes["load"]:
        verdicts.hold("load", not ended, "it ended by itself", output[-2000:])
        load.check(output, verdicts)
    for each in log.exchanges:
        if each.result in FAILURES and each.request.command not in (d.CCR, d.RAR):
            verdicts.hold("reasons", each.answer.text(d.ERROR_MESSAGE) in d.PASSING_REASONS, each)
    for cut in log.isolations:
        during = (each for each in log.exchanges if cut.sure < each.sent and each.answered < cut.until)
        for each in (each for each in during if each.agent in cut.agents):
            if each.request.command not in (d.AIR, d.CCR, d.RAR):
                verdicts.hold("alone", each.result in FAILURES, cut, each)
    slow: set[str] = set()
    for end, start, name, promised in log.notes["step"]:
        during = [each for each in log.exchanges if start <= each.sent < end]
        failed = Counter(each.result for each in during if each.result in FAILURES)
        verdicts.notes.append(f"{start:6.1f}..{end:5.1f} {name}: {len(during)} requests, failed {dict(failed)}")
        during = [each for each in during if each.sent < end - MARGIN_SECONDS]
        for each in during if promised.get("harmless") else ():
            verdicts.hold("harmless", each.result not in FAILURES, name, each)
        calls = (call for call in log.calls if start <= call.sent and call.answered < end)
        for call in calls if promised.get("harmless") else ():
            if call.line.endswith(":swap") and call.answered - call.sent >= TIMEOUT_SECONDS and call.line not in slow:
                slow.add(call.line)  # The manual gives a swap just as long as the drill waits.
                verdicts.excused["a swap was given up once, after 3 s"] += 1
            else:
                verdicts.hold("harmless", 0 < call.status < 500, name, call)
        airs = [each for each in during if each.request.command == d.AIR and each.index in PHONES]
        for each in (each for each in airs if each.agent in promised.get("serves_all", ())):
            verdicts.hold("split", each.result == d.SUCCESS, name, each)
        for agent in promised.get("serves_its_own", ()):
            _check_own_share([each for each in airs if each.agent == agent], verdicts)


def _check_own_share(airs: list[Exchange], verdicts: Verdicts) -> None:
    """One of two nodes has about half of the phones, and must serve each of those every time."""
    served = {each.index for each in airs if each.result == d.SUCCESS}
    verdicts.hold("split", 4 * len(served) > len({each.index for each in airs}), "too few are served", *airs[:3])
    for each in (each for each in airs if each.index in served):
        verdicts.hold("split", each.result == d.SUCCESS, each)
