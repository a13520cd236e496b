"""Notices that must get through: a cancel that was evaded, and a change of a profile."""

from .. import diameter as d
from ..history import History
from ..record import EDIT_SECONDS, NEW_DOWNLINK, OLD_DOWNLINK
from .verdicts import Verdicts


def check(history: History, verdicts: Verdicts) -> None:
    if history.sweeps:
        _check_debts(history, verdicts)
        _check_profile(history, verdicts)


def _check_debts(history: History, verdicts: Verdicts) -> None:
    for index, answers in history.cancel_answers.items():
        accepted = {each.host for each in answers if (each.origin, each.result) == (each.host, d.SUCCESS)}
        for host in {each.host for each in answers if (each.origin, each.result) != (each.host, d.SUCCESS)}:
            verdicts.hold("debts", host in accepted, f"subscriber {index}", *answers)


def _check_profile(history: History, verdicts: Verdicts) -> None:
    edits = [edit for edit in history.profile_edits if edit.name == history.plan.profile]
    if not edits:
        return
    refused = [edit for edit in history.profile_edits if edit.status // 100 != 2]
    verdicts.notes.append(f"{len(refused)} of {len(history.profile_edits)} edits of profiles failed")
    change = edits[-1]
    if change in refused:
        verdicts.hold("profiles", False, "no site took the profile", *edits)
    elif change.downlink != OLD_DOWNLINK:
        deadline, waits = change.answered + EDIT_SECONDS, []
        for ulr in history.of(d.ULR):
            if ulr.index in history.plan.part("followers") and ulr.result == d.SUCCESS:
                told = [each for each in history.bars[ulr.index] if each.host == ulr.host]
                news = [each.time for each in told if each.downlink == NEW_DOWNLINK]
                kept = bool(news) and news[0] <= deadline and told[-1].downlink == NEW_DOWNLINK
                verdicts.hold("profiles", kept, change, ulr, *told)
                waits += [time - change.sent for time in news[:1]]
        verdicts.notes.append(f"{len(waits)} phones heard of their profile's change, in {max(waits, default=0):.1f} s")
