"""The promises of Cx, from the record of the S-CSCFs."""

import math
from collections import defaultdict
from collections.abc import Iterable
from itertools import pairwise

from .. import diameter as d
from .. import sim
from ..history import Call
from ..record import Event
from .linear import Operation, first_misfit
from .verdicts import Verdicts

IND = 31
# An RTR may wait this long for a fault's end.
TERMINATION_SECONDS = 120
# A write that is in doubt undoes none that was sent this much later.
STRAGGLER_SECONDS = 0.6


def calls(events: Iterable[Event]) -> list[Call]:
    """For the checks that say when a request may fail."""
    peers: dict[int, tuple[str, int]] = {}
    asked: dict[tuple[int, int], Call] = {}
    for kind, time, *fields in events:
        if kind == "open":
            peers[fields[0]] = fields[1], fields[2]
        if kind not in ("sent", "received") or (message := d.Message(bytes.fromhex(fields[1]))).application != d.CX:
            continue
        connection = fields[0]
        if message.flags & d.REQUEST and kind == "sent":
            call = Call(message.command, *peers[connection], connection, message.end, False, "", time)
            call.index, asked[connection, message.hop] = _index(message), call
        elif kind == "received" and not message.flags & d.REQUEST:
            call = asked[connection, message.hop]
            call.answered, call.result, call.reason = time, message.result(), message.text(d.ERROR_MESSAGE)
    return list(asked.values())


def check(events: Iterable[Event], verdicts: Verdicts) -> None:
    """Each subscriber has one request at a time. 5012 leaves a write in doubt, and 5005 has changed nothing."""
    key_seed, time = 0, 0.0
    asked: dict[tuple[int, int], tuple[float, d.Message]] = {}
    operations: defaultdict[int, list[Operation]] = defaultdict(list)
    states: defaultdict[int, list[Operation]] = defaultdict(list)
    registrations: set[Operation] = set()
    sqns: defaultdict[int, int] = defaultdict(int)
    told: defaultdict[tuple[int, str | None], float] = defaultdict(float)
    for kind, time, *fields in events:
        if kind == "ims":
            key_seed = fields[0]
        if kind not in ("sent", "received") or (message := d.Message(bytes.fromhex(fields[1]))).application != d.CX:
            continue
        if message.flags & d.REQUEST and kind == "sent":
            asked[fields[0], message.hop] = time, message
        elif message.flags & d.REQUEST and message.command == d.RTR:
            told[_index(message), f"sip:{message.text(d.DESTINATION_HOST)}"] = time
        elif kind == "received" and not message.flags & d.REQUEST:
            if message.result() == d.SHED and message.text(d.ERROR_MESSAGE) in d.PASSING_REASONS:
                continue
            sent, request = asked.pop((fields[0], message.hop))
            result = message.result()
            served = abs(result) // 1000 == 2 or (request.command, result) == (d.LIR, d.NOT_REGISTERED)
            displaced = (request.command, result) == (d.SAR, d.ALREADY_REGISTERED)
            if displaced:
                displaced = _may_have_another(request, operations[_index(request)], asked.values(), sent)
            verdicts.hold("ims_results", served or displaced, sent, request.command, _index(request), result)
            if not served:
                continue
            operation = _operation(sent, time, request, message)
            if request.command in (d.SAR, d.LIR):
                states[_index(request)].append(_of_the_state(operation))
            if result != d.NOT_REGISTERED:
                operations[_index(request)].append(operation)
            if request.number(d.ASSIGNMENT_TYPE) == d.REGISTRATION:
                registrations.add(operation)
            if request.command == d.MAR:
                _check_vector(key_seed, _index(request), message, sqns, verdicts)
    for sent, request in asked.values():
        if request.command in (d.MAR, d.SAR):
            operations[_index(request)].append(operation := _operation(sent, math.inf, request, request))
            if request.command == d.SAR:
                states[_index(request)].append(_of_the_state(operation))
    for index, own in operations.items():
        misfit = first_misfit(own) or first_misfit(states[index])
        verdicts.hold("latest_scscf", not misfit, sim.imsi_of(index), misfit)
        for old, new in pairwise(sorted((each for each in own if each.writes), key=lambda each: each.start)):
            if old in registrations and new.value not in (None, old.value) and new.end < time - TERMINATION_SECONDS:
                verdicts.hold("terminations", told[index, old.value] > new.start, sim.imsi_of(index), old, new)


def _may_have_another(
    sar: d.Message, operations: list[Operation], doubtful: Iterable[tuple[float, d.Message]], sent: float
) -> bool:
    """Whether another S-CSCF's write was the last before this SAR, or may have come after that."""
    settled = max((each.start for each in operations if each.writes and each.end < sent), default=-math.inf)
    names = {each.value for each in operations if each.writes and each.end >= settled}
    recent = (request for time, request in doubtful if time > settled - STRAGGLER_SECONDS)
    names |= {request.text(d.SERVER_NAME) for request in recent if _index(request) == _index(sar)}
    return settled == -math.inf or bool(names - {sar.text(d.SERVER_NAME), "", None})


def _index(request: d.Message) -> int:
    """An IMSI and an MSISDN both end in it."""
    return int((request.text(d.USER_NAME) or request.text(d.PUBLIC_IDENTITY)).split("@")[0][-9:])


def _operation(sent: float, answered: float, request: d.Message, answer: d.Message) -> Operation:
    if request.command in (d.UAR, d.LIR):
        return Operation(sent, answered, answer.text(d.SERVER_NAME) or None, False)
    leaves = request.number(d.ASSIGNMENT_TYPE) == d.DEREGISTRATION
    return Operation(sent, answered, None if leaves else request.text(d.SERVER_NAME), True)


def _of_the_state(operation: Operation) -> Operation:
    """A MAR stores a name but registers nobody, and an LIR names only a registered user's (TS 29.228 6.1.4.1)."""
    return operation._replace(value=operation.value and "registered")


def _check_vector(key_seed: int, index: int, answer: d.Message, sqns: dict[int, int], verdicts: Verdicts) -> None:
    item, milenage = answer.group(d.AUTH_DATA_ITEM), sim.milenage_of(key_seed, sim.imsi_of(index))
    rand, autn = item[d.AUTHENTICATE][:16], item[d.AUTHENTICATE][16:]
    sqn = milenage.sqn(rand, autn)
    right = milenage.vector(rand, sqn, bytes(2))[:3] == (rand, item[d.AUTHORIZATION], autn)
    verdicts.hold("ims_sqn", right and sqn % sim.SLOTS == IND and sqn > sqns[index], sim.imsi_of(index), sqn)
    sqns[index] = sqn
