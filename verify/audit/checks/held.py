"""Whether a stated limit of promise 1 covers a held vector that the card refused."""

from collections.abc import Iterable, Iterator
from dataclasses import dataclass, replace
from itertools import pairwise
from math import inf

from .. import diameter as d
from .. import sim
from ..history import Call, History
from ..record import SITES, Fault

INDS_PER_SITE = 10
INDS_PER_HALF = 5
OTHER_MMES = 4
# Seconds after which an agent gives up a silent replica.
SILENCE = 0.2
# Seconds for which an attempt that was given up may still be served.
LINGER = 10
# Seconds in which a slot reaches the disk, and in which news of a restart reaches the other sites.
SLOT_WRITE = 0.02
NEWS = 1
# The name of a fault whose disk is damaged or put back in time. Any other rebuild is on an empty one.
OLD_DISK = "old_disk"

Table = tuple[tuple[str, int], ...]
"""MMEs and their INDs, the most recently used first. Nothing is known of the INDs that it lacks."""


def issuer(sqn: int) -> int:
    """The site whose IND this is, or 3 for a spare one."""
    return sqn % sim.SLOTS // INDS_PER_SITE


def _ind(call: Call) -> int:
    return call.sqns[0] % sim.SLOTS


def _may_have_tried(call: Call, site: int) -> bool:
    """Whether the site may have served an attempt of this AIR that its MME never saw."""
    if not call.sqns:
        return call.result in (0, 3002)
    elsewhere, server = set(range(3)) - {site}, issuer(call.sqns[0])
    if call.site == site:
        return server in elsewhere
    return {call.site, server} == elsewhere and call.answered - call.sent > SILENCE


def _due(table: Table, host: str, half: set[int]) -> set[int]:
    """The INDs that this MME can get: its own, or else the least recently used."""
    return {ind for owner, ind in table if owner == host} or half - {ind for _, ind in table} or {table[-1][1]}


def _given(table: Table, host: str, ind: int) -> Table:
    return (host, ind), *(entry for entry in table if entry[0] != host and entry[1] != ind)


def _after_unseen(tables: set[Table], suspects: list[Call], room: int, half: set[int]) -> set[Table]:
    """The tables that any of these AIRs can leave, if together they take no more SEQs than there is room for."""
    least_spent = dict.fromkeys(tables, 0)
    for c in suspects:
        for table, spent in list(least_spent.items()):
            if spent + c.wanted <= room:
                for after in (_given(table, c.host, due) for due in _due(table, c.host, half)):
                    least_spent[after] = min(spent + c.wanted, least_spent.get(after, room))
    return set(least_spent)


@dataclass
class Stretch:
    """One site's answers for one subscriber, in the order of issue, and the AIRs that it may have served unseen."""

    answers: list[Call]
    suspects: list[Call]

    @classmethod
    def of(cls, fetches: list[Call], site: int, start: float, end: float) -> "Stretch":
        calls = [c for c in fetches if start <= c.answered and c.sent <= end]
        answers = sorted((c for c in calls if c.sqns and issuer(c.sqns[0]) == site), key=lambda c: c.sqns[0])
        return cls(answers, [c for c in calls if _may_have_tried(c, site)])

    @classmethod
    def since(cls, fetches: list[Call], held: Call, end: float) -> "Stretch":
        first, site = held.sqns[0], issuer(held.sqns[0])
        whole = cls.of(fetches, site, held.sent, end)
        # An answer that a later AIR overtook was issued after the end, and that AIR's SEQs would look like a gap.
        too_late = (c.sqns[0] for c in fetches if c.sent > end and c.sqns and issuer(c.sqns[0]) == site)
        limit = min((sqn for sqn in too_late if sqn > first), default=inf)
        return cls([c for c in whole.answers if first <= c.sqns[0] < limit], whole.suspects)

    def gaps(self) -> Iterator[tuple[int, list[Call], Call]]:
        """For each answer but the first: how many SEQs are missing before it, and the suspects that fit in there."""
        for earlier, later in pairwise(self.answers):
            size = later.sqns[0] // sim.SLOTS - earlier.sqns[-1] // sim.SLOTS - 1
            timely = (c for c in self.suspects if earlier.sent - LINGER <= c.sent <= later.answered)
            yield size, [c for c in timely if c.wanted <= size], later

    def mmes(self, holder: str, known: Iterable[str] = ()) -> int:
        """The fewest other MMEs that explain the answers, and each gap that suspects fill exactly. None fill a jump."""
        choices = {frozenset({holder, *known, *(c.host for c in self.answers)})}
        for size, suspects, later in self.gaps():
            if later.resynchronises:  # It starts from the card's SEQ, which may be only a little ahead.
                continue
            fills = {(0, hosts) for hosts in choices}
            for c in suspects:
                fills |= {(spent + c.wanted, hosts | {c.host}) for spent, hosts in fills if spent + c.wanted <= size}
            choices = {hosts for spent, hosts in fills if spent == size} or choices
        return min(map(len, choices)) - 1

    def inds_show_unseen_fetches(self, refused: float) -> bool:
        """Whether the first answer's IND changed hands in its turn, and only seemed early for want of unseen fetches.

        With those, every IND must be due until each of the half has been seen. Without them, a second answer must be
        out of turn: any suspect would explain the first, which is the one in dispute.
        """
        held = self.answers[0]
        lowest = _ind(held) - _ind(held) % INDS_PER_HALF
        half = set(range(lowest, lowest + INDS_PER_HALF))
        seen: Table = ((held.host, _ind(held)),)
        tables, unused, out_of_turn, taken = {seen}, half - {_ind(held)}, 0, False
        for size, suspects, answer in self.gaps():
            host, ind = answer.host, _ind(answer)
            tables = _after_unseen(tables, suspects, size, half)
            if ind not in half:
                continue
            tables = {_given(table, host, ind) for table in tables if ind in _due(table, host, half)}
            out_of_turn += ind not in _due(seen, host, half)
            seen = _given(seen, host, ind)
            taken |= ind == _ind(held) and host != held.host and answer.sent <= refused
            unused.discard(ind)
            if not unused:
                break
        return bool(tables) and not unused and taken and out_of_turn > 1


@dataclass
class Disk:
    """What the disk of one subscriber's replica has been through since it was empty."""

    since: float = -inf
    put_back: bool = False
    earlier_runs: frozenset[str] = frozenset()
    """The MMEs that fetched."""

    def after(self, faults: Iterable[Fault], letter: str) -> "Disk":
        disk = self
        for fault in faults:
            if letter in fault.rebuilt:
                old = fault.name == OLD_DISK
                disk = Disk(disk.since, True, disk.earlier_runs) if old else Disk(_stopped_by(fault, letter))
        return disk


def _stopped_by(fault: Fault, letter: str) -> float:
    """The latest time at which the old process ran. A fault of several steps may reach this site after `sure`."""
    return fault.crashes.get(letter) or (fault.sure if fault.stopped == letter else fault.until)


def _struck(history: History, fetches: list[Call], site: int) -> list[Fault]:
    """The faults in order, less those at some of the site's nodes that left this subscriber on its half of the INDs."""
    letter, faults = SITES[site], sorted(history.faults, key=lambda f: f.start)
    restarts = [f for f in faults if letter in f.restarted + f.rebuilt]
    answers = [c for c in fetches if c.sqns and issuer(c.sqns[0]) == site]

    def passed_by(fault: Fault) -> bool:
        before = max((c for c in answers if c.answered < fault.start), key=lambda c: c.sent, default=None)
        after = min((c for c in answers if c.sent > fault.until), key=lambda c: c.answered, default=None)
        if not before or not after or _ind(before) // INDS_PER_HALF != _ind(after) // INDS_PER_HALF:
            return False
        return [f for f in restarts if before.sent < f.until and f.start < after.answered] == [fault]

    return [f for f in faults if not (f.partial and f in restarts and passed_by(f))]


def _slot_unwritten(fetches: list[Call], held: Call, crash: Fault) -> bool:
    """An MME that had the site's previous answer too, on the same IND, had its slot from then on."""
    site = issuer(held.sqns[0])
    earlier = [c for c in fetches if c.sqns and issuer(c.sqns[0]) == site and c.sqns[0] < held.sqns[0]]
    last = max(earlier, key=lambda c: c.sqns[0], default=held)
    unchanged = (last.host, last.sqns[-1] + sim.SLOTS) == (held.host, held.sqns[0])
    given = last.answered if unchanged else held.answered
    letter = SITES[site]
    return letter in crash.stopped + crash.alone and crash.crashes.get(letter, crash.start) - SLOT_WRITE < given


def _unheard(faults: list[Fault], letter: str, restart: Fault, loss: Fault) -> bool:
    """Whether the site was out of the others' reach from this restart until the loss."""
    apart_since = loss.start
    for fault in reversed(faults):
        apart = letter in fault.alone or set(SITES) - {letter} <= set(fault.stopped)
        if apart and fault.start < apart_since <= fault.until + NEWS:
            apart_since = fault.start
    return apart_since <= restart.until + NEWS


def _too_many_mmes(history: History, fetches: list[Call], held: Call, refused: float) -> str:
    if Stretch.since(fetches, held, refused).mmes(held.host) > OTHER_MMES:
        return "a held vector refused after over 4 other MMEs had fetched from its site"
    site = issuer(held.sqns[0])
    letter, faults = SITES[site], _struck(history, fetches, site)
    losses = (f.start for f in faults if letter in f.rebuilt and _stopped_by(f, letter) > held.sent)
    next_loss = min(losses, default=inf)
    if held.sent < next_loss and Stretch.since(fetches, held, next_loss).inds_show_unseen_fetches(refused):
        return "a held vector refused after over 4 other MMEs had fetched from its site, as the later INDs show"
    return ""


class HeldVectors:
    def __init__(self) -> None:
        self._disks: dict[tuple[int, int], Disk] = {}

    def end_run(self, history: History, fetches: dict[int, list[Call]]) -> None:
        for index in history.plan.part("phones"):
            for site, letter in enumerate(SITES):
                disk = self._disks.get((site, index), Disk()).after(_struck(history, fetches[index], site), letter)
                hosts = {c.host for c in Stretch.of(fetches[index], site, disk.since, inf).answers}
                self._disks[site, index] = Disk(-inf, disk.put_back, disk.earlier_runs | hosts)

    def excuse(self, history: History, fetches: list[Call], held: Call, refused: float) -> str:
        """The row of the promise's table that covers a vector which went stale at that time, or nothing."""
        site = issuer(held.sqns[0])
        if site == 3:
            return ""
        if row := _too_many_mmes(history, fetches, held, refused):
            return row
        letter, faults = SITES[site], _struck(history, fetches, site)
        restarts = [f for f in faults if letter in f.restarted + f.rebuilt]
        before = [f for f in restarts if _stopped_by(f, letter) <= held.sent]
        during = [f for f in restarts if f not in before and f.crashes.get(letter, f.start) < refused]
        losses = [f for f in during if letter in f.rebuilt]
        counted = during
        if before and losses and losses[0] is during[0] and _unheard(faults, letter, before[-1], losses[0]):
            counted = [before[-1], *during]
        if len(counted) < 2:
            return ""
        disk = self._disks.get((site, held.index), Disk()).after(before, letter)
        if disk.put_back or any(f.name == OLD_DISK for f in losses):
            return "a held vector refused after two restarts, on a disk that was put back in time"
        if sum(letter in f.rebuilt for f in counted) > 1:
            return "a held vector refused after two lost disks"
        if _slot_unwritten(fetches, held, during[0]):
            return "a held vector refused after two restarts, the first a crash just after its slot was given"
        if losses:
            lost = _stopped_by(losses[0], letter)
            old = Stretch.of(fetches, site, disk.since, lost).mmes(held.host, disk.earlier_runs)
            new = Stretch.of(fetches, site, lost, refused).mmes(held.host)
            if old + new > OTHER_MMES:
                return "a held vector refused after a restart and an empty disk, with over 4 other MMEs in all"
        return ""


def fifth_mmes(history: History, fetches: list[Call], held: Call, refused: float) -> list[Call]:
    """AIRs that got 4181 late, at another site in a split, if the issuer's SEQs or INDs show that it served one."""
    site = issuer(held.sqns[0])
    marks = (f for f in history.faults if f.split)
    splits = [(f.start, min((t for t in history.repairs if t > f.start), default=f.until)) for f in marks]
    lost = [
        c
        for c in fetches
        if c.result == d.NO_VECTOR and c.site != site and c.answered - c.sent > SILENCE
        if held.sent <= c.answered and c.sent <= refused
        if any(start < c.answered and c.sent < repaired for start, repaired in splits)
    ]
    if site == 3 or not lost:
        return []
    unanswered = [replace(c, result=0) if c in lost else c for c in fetches]
    return lost if _too_many_mmes(history, unanswered, held, refused) else []


def doubts(fetches: list[Call], held: Call, refused: float) -> list[str]:
    """For the report of a refusal: the AIRs of further MMEs that the site's SEQs do not rule out."""
    stretch = Stretch.since(fetches, held, refused)
    seen = {c.host for c in stretch.answers}
    open_cases = {str(c) for _, suspects, _ in stretch.gaps() for c in suspects if c.host not in seen}
    return [f"its site may also have served {call}" for call in sorted(open_cases)]
