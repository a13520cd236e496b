"""A drill's record, with each request beside its answer."""

import copy
import json
import math
import re
from collections import defaultdict
from collections.abc import Iterable
from dataclasses import dataclass
from typing import Any, NamedTuple, Protocol

from ... import diameter as d
from ...record import Event

_SILENCE = d.Message(bytes(20))
# A process makes its links anew within this time of a repair.
RELINK_SECONDS = 1


def index_of(message: d.Message) -> int:
    """An IMSI and an MSISDN both end in it."""
    public = message.group(d.USER_IDENTITY).get(d.PUBLIC_IDENTITY, b"").decode() or message.text(d.PUBLIC_IDENTITY)
    return int((message.text(d.USER_NAME) or public or d.digits_of(message.avps[d.MSISDN])).split("@")[0][-9:])


@dataclass
class Exchange:
    sent: float
    connection: int
    agent: int
    index: int
    request: d.Message
    answered: float = math.inf
    result: int = 0
    answer: d.Message = _SILENCE

    def __str__(self) -> str:
        when = f"{self.sent:.3f}..{self.answered:.3f} at agent {self.agent}"
        why = self.answer.text(d.ERROR_MESSAGE)
        return f"{when}: command {self.request.command} for {self.index} got {self.result} {why}"


class Call(NamedTuple):
    answered: float
    sent: float
    agent: int
    line: str
    body: dict[str, Any]
    status: int
    text: str

    @property
    def index(self) -> int:
        """Of the subscriber in its path, or -1."""
        return int(imsi[0][5:]) if (imsi := re.search(r"\d{15}", self.line)) else -1

    @property
    def shown(self) -> dict[str, Any]:
        return json.loads(self.text) if self.status == 200 else {}


class Restore(NamedTuple):
    """What it has loaded is read back between `loaded` and `ended`."""

    ended: float
    began: float
    loaded: float
    folder_end: float
    until: float
    only: list[int] | None
    overwrite: bool = False

    def covers(self, index: int) -> bool:
        return self.only is None or index in self.only


class Request(Protocol):
    @property
    def sent(self) -> float: ...
    @property
    def answered(self) -> float: ...
    @property
    def agent(self) -> int: ...


class Isolation(NamedTuple):
    """These agents were cut off between `start` and `sure`, and joined again between `until` and `healed`."""

    healed: float
    until: float
    start: float
    sure: float
    agents: list[int]


class Log:
    def __init__(self, events: Iterable[Event]) -> None:
        self.exchanges: list[Exchange] = []
        self.notices: list[tuple[float, d.Message]] = []
        self.notes: defaultdict[str, list[list[Any]]] = defaultdict(list)
        """The other events by kind, each with its time first."""
        self.receivers: dict[d.Message, str] = {}
        """The host that got each notice."""
        hosts: dict[int, str] = {}
        agents: dict[int, int] = {}
        asked: dict[tuple[int, int], Exchange] = {}
        for kind, time, *fields in events:
            if kind == "open":
                hosts[fields[0]], agents[fields[0]] = fields[1:]
            elif kind not in ("sent", "received"):
                self.notes[kind].append([time, *fields])
            elif (message := d.Message(bytes.fromhex(fields[1]))).application:
                key, asks = (fields[0], message.hop), message.flags & d.REQUEST
                if asks and kind == "sent":
                    asked[key] = Exchange(time, fields[0], agents[fields[0]], index_of(message), message)
                    self.exchanges.append(asked[key])
                elif asks:
                    self.notices.append((time, message))
                    self.receivers[message] = hosts[fields[0]]
                elif kind == "received":
                    asked[key].answered, asked[key].result, asked[key].answer = time, message.result(), message
        self.calls = [Call(*fields) for fields in self.notes["api"]]
        self.restores = [Restore(*fields) for fields in self.notes["restored"]]
        self.isolations = [Isolation(*fields) for fields in self.notes["alone"]]
        self.sweep: float = self.notes["sweep"][0][0] if self.notes["sweep"] else math.inf

    def split_off(self, indexes: range) -> "Log":
        """Moves the messages and calls of these subscribers into a log of their own."""
        part = copy.copy(self)
        for log, taken in (part, True), (self, False):
            log.exchanges = [each for each in log.exchanges if (each.index in indexes) == taken]
            log.notices = [each for each in log.notices if (index_of(each[1]) in indexes) == taken]
            log.calls = [each for each in log.calls if (each.index in indexes) == taken]
        return part

    def promised_for(self, each: Request) -> dict[str, Any]:
        """What the step promises in which it was answered, or else sent."""
        time = each.answered if each.answered < math.inf else each.sent
        return next((promised for end, start, _, promised in self.notes["step"] if start <= time < end), {})

    def may_be_alone(self, each: Request) -> bool:
        own = (cut for cut in self.isolations if each.agent in cut.agents)
        return any(cut.start < each.answered and each.sent < cut.healed + RELINK_SECONDS for cut in own)

    def of(self, command: int) -> list[Exchange]:
        return [exchange for exchange in self.exchanges if exchange.request.command == command]
