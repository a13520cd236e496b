"""Agreements judge ULRs, their changes reach the MMEs, and care sees the refusals."""

import math
from datetime import datetime

from ... import diameter as d
from ...checks.verdicts import Verdicts
from ..customers import CAPPED, DENIED, DROPPED, STAYERS, path_of
from .log import Exchange, Log, index_of
from .registers import CAP, NETWORKS, Registers, possible


def _downlink(message: d.Message) -> str:
    rates = dict(d.members(message.group(d.SUBSCRIPTION_DATA).get(d.AMBR, b"")))
    return str(int.from_bytes(rates.get(d.DOWNLINK, b"")))


def check(log: Log, registers: Registers, verdicts: Verdicts) -> None:
    judged = [each for each in log.of(d.ULR) if each.result in (d.SUCCESS, d.NOT_ALLOWED)]
    for each in judged:
        network = NETWORKS[each.request.avps[d.VISITED_PLMN_ID]]
        capped = _downlink(each.answer) in possible(registers.life(CAP, each.sent), each.sent, each.answered)
        right = (each.result == d.NOT_ALLOWED, capped) == (network == DENIED, network == CAPPED)
        verdicts.hold("agreement", right, network, _downlink(each.answer), each)
        # After a restore, a phone hears of a changed agreement only at its next ULR.
        if each.index in STAYERS and log.sweep < math.inf and not log.restores:
            notices = [n for _, n in log.notices if n.command in (d.IDR, d.CLR) and index_of(n) == each.index]
            cancelled = any(notice.command == d.CLR for notice in notices)
            last = _downlink([each.answer, *notices][-1])
            current = last in possible(registers.life(CAP, log.sweep), log.sweep, log.sweep)
            verdicts.hold("renegotiated", cancelled if network == DROPPED else current and not cancelled, last, each)
    _check_last_refusals(log, [each for each in judged if each.result == d.NOT_ALLOWED], verdicts)


def _check_last_refusals(log: Log, refusals: list[Exchange], verdicts: Verdicts) -> None:
    for each in refusals:
        end = min((restore.began for restore in log.restores if restore.began > each.sent), default=math.inf)
        line = f"GET {path_of(each.index)}"
        if call := next((c for c in log.calls if c.line == line and each.answered < c.sent < end and c.shown), None):
            shown = call.shown["state"].get("lastRefusal", {})
            right = (shown.get("result"), shown.get("visitedPlmn")) == (-d.NOT_ALLOWED, DENIED)
            earliest = int(log.notes["drill"][0][1] + each.sent)
            recent = right and datetime.fromisoformat(shown["time"]).timestamp() >= earliest
            verdicts.hold("last_refusal", recent, each, call.sent, shown)
