"""A drill's data as registers, each with a kind and a subscriber, and the writes and reads that it met."""

import math
import re
from collections import defaultdict
from typing import Any

from ... import diameter as d
from ...checks.linear import UNKNOWN, Operation
from ..customers import AGREEMENT, PLMNS, RATE, STAYERS, SWAPPED
from .log import Call, Exchange, Log

Key = tuple[str, int]
CAP: Key = "cap", -1
NETWORKS = {plmn: name for name, plmn in PLMNS.items()}


def value_in(data: bytes) -> str | None:
    found = re.search(rb"<v>(\d+)</v>", data)
    return found[1].decode() if found else None


def document_in(message: d.Message) -> str | None:
    """Its sequence number and its value."""
    number = re.search(r"<SequenceNumber>(\d+)", message.text(d.USER_DATA))
    return f"{number[1]} {value_in(message.avps[d.USER_DATA])}" if number else None


def rate_in(subscriber: dict[str, Any]) -> str | None:
    return str(subscriber[RATE]) if RATE in subscriber else None


def visit_in(state: dict[str, Any]) -> str | None:
    return f"{state['imeisv']} {state['visitedPlmn']}" if "imeisv" in state else None


class Registers:
    def __init__(self, log: Log) -> None:
        self.operations: defaultdict[Key, list[Operation]] = defaultdict(list)
        self.numbers = {new: number for _, number, new in log.notes["successor"]} | {n: n for n in SWAPPED}
        """Of each SIM that a swap names."""
        self._restores = log.restores
        for number in SWAPPED:
            self.operations["holder", number].append(Operation(-2, -1, str(number), True))
        for call in log.calls:
            self._take_call(call)
        for exchange in log.exchanges:
            self._take_exchange(exchange)

    def life(self, key: Key, time: float) -> list[Operation]:
        """The operations between the restores on both sides of this time. The earlier one wrote what was read back."""
        restores = [restore for restore in self._restores if restore.covers(key[1])]
        last = max((restore for restore in restores if restore.began <= time), default=None)
        start = last.loaded if last else -3
        end = min((restore.began for restore in restores if restore.began > time), default=math.inf)
        own = [operation for operation in self.operations[key] if start <= operation.start < end]
        first = next((read.value for read in own if last and read.end <= last.ended), None)
        if key[0] == "contact" and last and last.overwrite:  # A cluster that has any keeps it.
            first = UNKNOWN
        return [Operation(start - 1, start, first, True), *own]

    def _write(self, key: Key, value: object, sent: float, answered: float, sure: bool) -> None:
        self.operations[key].append(
            Operation(sent, answered if sure else math.inf, str(value) if value else None, True)
        )

    def _read(self, key: Key, value: str | None, by: Call | Exchange) -> None:
        self.operations[key].append(Operation(by.sent, by.answered, value, False))

    def _take_call(self, call: Call) -> None:
        (method, path), index = call.line.split(), call.index
        outcome = call.sent, call.answered, call.status // 100 == 2
        if method == "GET":
            if path == AGREEMENT and call.shown:
                self._read(CAP, str(max(each.get("maxDownlink", 0) for each in call.shown["partners"])), call)
            elif index >= 0 and call.status in (200, 404):
                self._take_subscriber(index, call)
        elif call.status == -1 or call.status // 100 == 4:
            return
        elif path == AGREEMENT:
            self._write(CAP, call.body["partners"][0]["maxDownlink"], *outcome)
            for withdrawn in STAYERS[1::2] if call.body["partners"][-1].get("deny") else ():
                self._write(("mme", withdrawn), None, call.sent, call.answered, sure=False)
        elif method == "POST":
            self._write(("holder", self.numbers[index]), int(call.body["to"][5:]), *outcome)
        elif method != "PATCH" and (call.status < 500 or "may" in call.text) and index not in self.numbers:
            self._write(("rate", index), rate_in(call.body or {}), *outcome)

    def _take_subscriber(self, index: int, call: Call) -> None:
        shown = call.shown
        state = shown.get("state", {})
        if index not in self.numbers:
            self._read(("rate", index), rate_in(shown), call)
        elif "msisdn" in shown and "status" not in shown:
            self._read(("holder", int(shown["msisdn"][3:])), str(index), call)
        self._read(("mme", index), state.get("mme"), call)
        self._read(("visit", index), visit_in(state), call)
        documents = state.get("ims", {}).get("repositoryData", [])
        values = (f"{each['sequenceNumber']} {value_in(each['serviceData'].encode())}" for each in documents)
        self._read(("document", index), next(values, None), call)

    def _take_exchange(self, each: Exchange) -> None:
        request, answer, index, sure = each.request, each.answer, each.index, each.result == d.SUCCESS
        outcome = each.sent, each.answered, sure
        if each.result in (d.BUSY, d.OUT_OF_SYNC, d.NOT_ALLOWED):
            return
        match request.command:
            case d.ULR:
                visit = f"{request.group(d.TERMINAL)[d.IMEI].decode()} {NETWORKS[request.avps[d.VISITED_PLMN_ID]]}"
                self._write(("mme", index), request.text(d.ORIGIN_HOST), *outcome)
                self._write(("visit", index), visit, *outcome)
            case d.SRR if each.result == d.USER_UNKNOWN:
                self._read(("holder", index), None, each)
            case d.SH_PUR:
                self._write(("document", index), document_in(request), *outcome)
            case d.UDR if sure:
                self._read(("document", index), document_in(answer), each)
            case d.SAR if d.SCSCF_RESTORATION in request.avps:
                self._write(("contact", index), value_in(request.avps[d.SCSCF_RESTORATION]), *outcome)
            case d.SAR if sure or each.result == d.WRONG_ASSIGNMENT:
                self._read(("contact", index), value_in(answer.avps.get(d.SCSCF_RESTORATION, b"")), each)


def possible(operations: list[Operation], earliest: float, latest: float) -> set[str | None]:
    """The values that a register may have had at some time between these two."""
    writes = [operation for operation in operations if operation.writes]
    settled = max((write.start for write in writes if write.end < earliest), default=-math.inf)
    return {write.value for write in writes if write.end >= settled and write.start < latest}
