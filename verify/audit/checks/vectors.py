"""Promise 1. The SQNs and the cards carry over from run to run."""

from collections import defaultdict
from itertools import pairwise

from .. import diameter as d
from .. import sim
from ..history import Call, History
from .held import HeldVectors, doubts, fifth_mmes
from .issues import Issue
from .verdicts import Verdicts

WALK_STEP = sim.DELTA // 2 * sim.SLOTS
# What one site spends in a recovery. A fault can cause one at each of the three.
RECOVERY_STEP = 17 * 2**14 * sim.SLOTS


class Vectors:
    def __init__(self, verdicts: Verdicts) -> None:
        self._verdicts = verdicts
        self._issued: dict[tuple[str, int], Call] = {}
        self._cards: defaultdict[str, sim.Card] = defaultdict(sim.Card)
        self._advanced_seq: dict[str, int] = {}
        self._imported_sqn: dict[str, int] = {}
        self._taken: defaultdict[tuple[str, int], list[tuple[int, float]]] = defaultdict(list)
        self._held = HeldVectors()

    def check(self, history: History) -> None:
        self._imported_sqn |= {sim.imsi_of(h.subscriber): h.imported_sqn for h in history.http if h.imported_sqn}
        self._check_issue(history)
        self._taken.clear()
        fetches = history.by_subscriber(d.AIR)
        for event in history.card_events:
            match event:
                case ["advance", _, imsi, seq]:
                    self._cards[imsi].advance(seq)
                    self._advanced_seq[imsi] = seq
                case ["challenge", time, _, imsi, rand, autn]:
                    sqn = sim.milenage_of(history.plan.key_seed, imsi).sqn(bytes.fromhex(rand), bytes.fromhex(autn))
                    fetch = self._issued[imsi, sqn]
                    refusal = self._cards[imsi].challenge(sqn)
                    if not refusal:
                        self._taken[imsi, sqn % sim.SLOTS].append((sqn, time))
                    evidence = f"refused at {time:.3f} by the {refusal} test", fetch
                    if fetch.resynchronises and sqn == fetch.sqns[0]:
                        self._verdicts.hold("resynchronisation", not refusal, *evidence)
                    elif refusal and (excuse := self._excuse(history, fetches[fetch.index], fetch, sqn, time, refusal)):
                        self._verdicts.excused[excuse] += 1
                    elif refusal == "slot" and (
                        fifth := fifth_mmes(history, fetches[fetch.index], fetch, self._went_stale(imsi, sqn, time))
                    ):
                        self._verdicts.expect(Issue.FIFTH_MME, *evidence, *fifth)
                    else:
                        undecided = doubts(fetches[fetch.index], fetch, time) if refusal == "slot" else []
                        self._verdicts.hold("fresh", not refusal, *evidence, *undecided)
        self._held.end_run(history, fetches)

    def _check_issue(self, history: History) -> None:
        last: dict[tuple[int, str, int], int] = {}
        for call in sorted((c for c in history.of(d.AIR) if c.sqns), key=lambda c: c.answered):
            for sqn in call.sqns:
                earlier = self._issued.get((call.imsi, sqn))
                self._verdicts.hold("unique_sqn", earlier is None, earlier, call)
                self._issued[call.imsi, sqn] = call
            lane = call.connection, call.imsi, call.sqns[0] % sim.SLOTS
            sqns = [last.get(lane, call.sqns[0] - sim.SLOTS), *call.sqns]
            rising = all(a < b and (b - a) % sim.SLOTS == 0 for a, b in pairwise(sqns))
            self._verdicts.hold("vector_order", rising, f"after {sqns[0]}", call)
            last[lane] = call.sqns[-1]

    def _excuse(self, history: History, fetches: list[Call], fetch: Call, sqn: int, time: float, refusal: str) -> str:
        """The limits that docs/development/corner-cases.md states, and no others."""
        if sqn // sim.SLOTS <= self._advanced_seq.get(fetch.imsi, 0):
            return "a vector refused by a card that the audit had moved ahead"
        imported = self._imported_sqn.get(fetch.imsi, 0)
        # Restarts move the HSS's SEQ on from the import. That may cost one more step of the walk, and no second.
        behind = imported - self._cards[fetch.imsi].highest_sqn
        moved = min(WALK_STEP, (1 + 3 * len(history.faults)) * RECOVERY_STEP) if history.faults else WALK_STEP
        if refusal == "delta" and behind > WALK_STEP and sqn - imported < moved:
            return "a vector refused by a card that the audit had left over delta behind"
        stale = self._went_stale(fetch.imsi, sqn, time)
        return self._held.excuse(history, fetches, fetch, stale) if refusal == "slot" else ""

    def _went_stale(self, imsi: str, sqn: int, used: float) -> float:
        """When the card took a higher one. What happened from then until its use excuses nothing."""
        return min((taken for higher, taken in self._taken[imsi, sqn % sim.SLOTS] if higher > sqn), default=used)
