"""No SQN comes twice, also across restores, and cards take their vectors."""

from collections import defaultdict
from collections.abc import Iterator

from ... import diameter as d
from ... import sim
from ...checks.verdicts import Verdicts
from ...history import WALK_IND
from ..customers import JUMPERS, KEY_SEED, PHONES
from .log import Exchange, Log


def _issued(log: Log) -> Iterator[tuple[Exchange, bytes, bytes]]:
    for each in log.exchanges:
        yield from ((each, vector.rand, vector.autn) for vector in each.answer.vectors())
        if challenge := each.answer.group(d.AUTH_DATA_ITEM).get(d.AUTHENTICATE):
            yield each, challenge[:16], challenge[16:]


def check(log: Log, verdicts: Verdicts) -> None:
    seen: defaultdict[int, dict[int, Exchange]] = defaultdict(dict)
    by_rand: dict[str, tuple[int, Exchange]] = {}
    for each, rand, autn in _issued(log):
        milenage = sim.milenage_of(KEY_SEED, sim.imsi_of(each.index))
        sqn = milenage.sqn(rand, autn)
        right, earlier = milenage.vector(rand, sqn, autn[6:8]).autn == autn, seen[each.index].get(sqn)
        verdicts.hold("unique_sqn", right and not earlier, sqn, earlier, each)
        seen[each.index][sqn], by_rand[rand.hex()] = each, (sqn, each)
    for restore in (restore for restore in log.restores if not restore.only):
        for index, sqns in seen.items():
            seqs = [(each.sent, sqn // sim.SLOTS) for sqn, each in sqns.items() if sqn % sim.SLOTS != WALK_IND]
            before, after = ([seq for sent, seq in seqs if (sent > restore.began) == late] for late in (False, True))
            if before and after:
                verdicts.hold("past_the_loss", max(before) < min(after), restore[:5], index, max(before), min(after))
    cards: defaultdict[int, sim.Card] = defaultdict(sim.Card)
    touched: defaultdict[int, float] = defaultdict(float)
    for time, *fields in sorted(log.notes["challenge"] + log.notes["advance"], key=lambda note: note[0]):
        match fields:
            case [imsi, seq]:
                cards[int(imsi[5:])].advance(seq)
                touched[int(imsi[5:])] = time
            case [mme, _, rand, _]:
                sqn, each = by_rand[rand]
                refusal = cards[each.index].challenge(sqn)
                resynchronises = d.RESYNCHRONIZATION_INFO in each.request.group(d.REQUESTED_EUTRAN)
                if (
                    each.index in PHONES
                    or each.index in JUMPERS
                    and resynchronises
                    and touched[each.index] <= each.sent
                ):
                    verdicts.hold("fresh", not refusal, time, mme, refusal, divmod(sqn, sim.SLOTS), each)
                touched[each.index] = time
