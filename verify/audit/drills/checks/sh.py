"""Sequence numbers and notifications of repository data."""

import math

from ... import diameter as d
from ...checks.verdicts import Verdicts
from .log import Log, index_of
from .registers import Registers, document_in


def check(log: Log, registers: Registers, verdicts: Verdicts) -> None:
    taken: set[tuple[int, int, str]] = set()
    for each in (each for each in log.of(d.SH_PUR) if each.result == d.SUCCESS):
        restores = sum(restore.covers(each.index) and restore.began < each.sent for restore in log.restores)
        place = each.index, restores, str(document_in(each.request)).split()[0]
        verdicts.hold("one_pur", place not in taken, each)
        taken.add(place)
    heard = {index_of(notice): document_in(notice) for _, notice in log.notices if notice.command == d.PNR}
    for index in {each.index for each in log.of(d.SNR) if each.result == d.SUCCESS}:
        for read in (each for each in registers.life(("document", index), math.inf) if each.start >= log.sweep):
            verdicts.hold("notified", heard.get(index) == read.value, index, heard.get(index), read)
