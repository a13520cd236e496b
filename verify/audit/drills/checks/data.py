"""What was acknowledged stays, through faults and restores."""

import math

from ... import sim
from ...checks.linear import first_misfit
from ...checks.verdicts import Verdicts
from ..customers import RATE, SWAPPED, SWAPPED_RATE, path_of
from .log import Log, Restore
from .registers import CAP, Registers, possible

LOST_SECONDS = 5


def check(log: Log, registers: Registers, verdicts: Verdicts) -> None:
    for key in registers.operations.keys() - {CAP}:
        for time in 0, *(restore.ended for restore in log.restores if restore.covers(key[1])):
            life = registers.life(key, time)
            misfit = first_misfit(life)
            for read in (each for each in life if each is misfit or not each.writes and each.value):
                verdicts.hold("latest", read is not misfit, key, read)
    for restore in log.restores:
        _check_restore(restore, registers, verdicts)
        if not restore.only:
            _check_swaps(log, registers, restore.loaded, restore.ended, verdicts)
    if log.sweep < math.inf:
        _check_swaps(log, registers, log.sweep, math.inf, verdicts)


def _check_restore(restore: Restore, registers: Registers, verdicts: Verdicts) -> None:
    oldest_loss = 0.0
    for kind, index in registers.operations:
        if kind in ("visit", "contact") or not restore.covers(index):  # Backups hold neither.
            continue
        time = restore.folder_end if kind == "mme" else restore.until
        before, found = registers.life((kind, index), time), registers.life((kind, index), restore.ended)[0].value
        if kind == "document" and (restore.only or restore.overwrite):  # It then gets its next sequence number.
            before = [each._replace(value=each.value and each.value.split()[1]) for each in before]
            found = found and found.split()[1]
        allowed = possible(before, time - LOST_SECONDS, time)
        if found or any(allowed):
            verdicts.hold("restored", found in allowed, restore[:5], kind, index, found, allowed)
        lost = (
            w.end for w in before if w.writes and w.end < time and found not in possible(before, w.end + 1e-6, time)
        )
        oldest_loss = max(oldest_loss, time - min(lost, default=time))
    verdicts.notes.append(f"the restore to {restore.until:.1f} lacks changes of its last {oldest_loss:.2f} s")


def _check_swaps(log: Log, registers: Registers, start: float, end: float, verdicts: Verdicts) -> None:
    shown = {call.line: call.shown for call in log.calls if start <= call.sent < end}
    for number in SWAPPED:
        sims = {index: shown.get(f"GET {path_of(index)}", {}) for index, n in registers.numbers.items() if n == number}
        last = sims.pop(number)
        while last.get("status") == "swapped" and "msisdn" not in last:
            last = sims.pop(int(last["swappedTo"][5:]), {})
        whole = (last.get("status"), last.get("msisdn"), last.get(RATE)) == (None, sim.msisdn_of(number), SWAPPED_RATE)
        strays = [other for other in sims.values() if other and other.get("status") != "stock"]
        verdicts.hold("whole_swaps", whole and not strays, start, number, last, strays)
