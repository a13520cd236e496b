"""Old keys go out of use, a change reaches the MME and the S-CSCF, and T-ADS comes from the serving MME."""

import math
import re
from collections import defaultdict

from ... import diameter as d
from ... import sim
from ...checks.verdicts import Verdicts
from ..contracts import CHARGING, NEW_KEY_SEED
from ..customers import KEY_SEED
from .log import Exchange, Log, index_of
from .service import FAILURES

PERMANENT_TERMINATION, SERVER_CHANGE = 0, 2
_REASONS = {"number": SERVER_CHANGE, "service": None}
_Notices = list[tuple[float, d.Message]]


def check(log: Log, verdicts: Verdicts) -> None:
    exchanges: defaultdict[int, list[Exchange]] = defaultdict(list)
    notices: defaultdict[int, _Notices] = defaultdict(list)
    for each in log.exchanges:
        exchanges[each.index].append(each)
    for time, notice in log.notices:
        notices[index_of(notice)].append((time, notice))
    for acknowledged, began, index, change, shown in log.notes["changed"]:
        # A repeated DELETE gets 404.
        verdicts.hold("commands", "error" not in shown or change == "deletion", index, change, shown)
        served = {each.request.command: each for each in exchanges[index] if each.result == d.SUCCESS}
        mme, scscf = (served[command].request.text(d.ORIGIN_HOST) for command in (d.ULR, d.SAR))
        airs = [each for each in exchanges[index] if each.request.command == d.AIR]
        _check_vectors(log, airs, change, acknowledged, verdicts)
        _check_t_ads(log, served[d.UDR], mme, notices[index], verdicts)
        if log.sweep < math.inf:
            later = [notice for time, notice in notices[index] if time > began]
            heard = {(notice.command, notice.text(d.DESTINATION_HOST)): notice for notice in later}
            cancelled = (d.CLR, mme) in heard
            right = (d.IDR, mme) in heard or change != "number"
            verdicts.hold("mme_told", right and cancelled != (change in _REASONS), began, index, change, list(heard))
            rtr, ppr = heard.get((d.RTR, scscf)), heard.get((d.PPR, scscf))
            reason = rtr and int.from_bytes(rtr.group(d.DEREGISTRATION_REASON)[d.REASON_CODE])
            pushed = bool(ppr and CHARGING.encode() in ppr.avps.get(d.CHARGING_INFORMATION, b""))
            right = (reason, pushed) == (_REASONS.get(change, PERMANENT_TERMINATION), change == "service")
            verdicts.hold("scscf_told", right, began, index, change, reason, list(heard))


def _check_vectors(log: Log, airs: list[Exchange], change: str, acknowledged: float, verdicts: Verdicts) -> None:
    sqns: set[int] = set()
    for each in airs:
        seed = None
        for vector in each.answer.vectors():
            seed, sqn = _opened(each.index, vector)
            verdicts.hold("unique_sqn", bool(seed) and sqn not in sqns, sqn, each)
            sqns.add(sqn)
        if change not in ("keys", "deletion") or each.sent < acknowledged or each.result in FAILURES:
            continue
        if seed == KEY_SEED and log.may_be_alone(each):
            verdicts.excused["a site or node that was cut off used the keys that it had last heard"] += 1
        else:
            right = seed == NEW_KEY_SEED if change == "keys" else each.result == d.USER_UNKNOWN
            verdicts.hold("old_keys", right, change, acknowledged, each)


def _opened(index: int, vector: d.Vector) -> tuple[int | None, int]:
    """The seed of the keys that made it, and its SQN."""
    for seed in KEY_SEED, NEW_KEY_SEED:
        milenage = sim.milenage_of(seed, sim.imsi_of(index))
        if milenage.vector(vector.rand, sqn := milenage.sqn(vector.rand, vector.autn)) == vector:
            return seed, sqn
    return None, 0


def _check_t_ads(log: Log, udr: Exchange, mme: str, notices: _Notices, verdicts: Verdicts) -> None:
    """Every MME says that it supports voice. In a fault, the answer may be that this is unknown."""
    during = (notice for time, notice in notices if udr.sent < time < udr.answered)
    asked = {notice.text(d.DESTINATION_HOST) for notice in during if notice.number(d.IDR_FLAGS) & d.T_ADS_FLAG}
    said = re.findall(r"<IMSVoiceOverPSSessionSupport>(\d)", udr.answer.text(d.USER_DATA))
    unknown = said == ["2"] and asked <= {mme} and not log.promised_for(udr).get("harmless")
    verdicts.hold("t_ads", unknown or (said, asked) == (["1"], {mme}), said, asked, mme, udr)
