"""A drill's record, with each request beside its answer."""

import json
import math
from collections import defaultdict
from collections.abc import Iterable
from dataclasses import dataclass
from typing import Any, NamedTuple

from ... import diameter as d
from ...record import Event

_SILENCE = d.Message(bytes(20))


def index_of(message: d.Message) -> int:
    """An IMSI and an MSISDN both end in it."""
    public = message.group(d.USER_IDENTITY).get(d.PUBLIC_IDENTITY, b"").decode() or message.text(d.PUBLIC_IDENTITY)
    return int((message.text(d.USER_NAME) or public or d.digits_of(message.avps[d.MSISDN])).split("@")[0][-9:])


@dataclass
class Exchange:
    sent: float
    agent: int
    index: int
    request: d.Message
    answered: float = math.inf
    result: int = 0
    answer: d.Message = _SILENCE

    def __str__(self) -> str:
        when = f"{self.sent:.3f}..{self.answered:.3f} at agent {self.agent}"
        return f"{when}: command {self.request.command} for {self.index} got {self.result}"


class Call(NamedTuple):
    answered: float
    sent: float
    agent: int
    line: str
    body: dict[str, Any]
    status: int
    text: str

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


class Log:
    def __init__(self, events: Iterable[Event]) -> None:
        self.exchanges: list[Exchange] = []
        self.notices: list[tuple[float, d.Message]] = []
        self.notes: defaultdict[str, list[list[Any]]] = defaultdict(list)
        """The other events by kind, each with its time first."""
        agents: dict[int, int] = {}
        asked: dict[tuple[int, int], Exchange] = {}
        for kind, time, *fields in events:
            if kind == "open":
                agents[fields[0]] = fields[2]
            elif kind not in ("sent", "received"):
                self.notes[kind].append([time, *fields])
            elif (message := d.Message(bytes.fromhex(fields[1]))).application:
                key, asks = (fields[0], message.hop), message.flags & d.REQUEST
                if asks and kind == "sent":
                    asked[key] = Exchange(time, agents[fields[0]], index_of(message), message)
                    self.exchanges.append(asked[key])
                elif asks:
                    self.notices.append((time, message))
                elif kind == "received":
                    asked[key].answered, asked[key].result, asked[key].answer = time, message.result(), message
        self.calls = [Call(*fields) for fields in self.notes["api"]]
        self.restores = [Restore(*fields) for fields in self.notes["restored"]]
        self.sweep: float = self.notes["sweep"][0][0] if self.notes["sweep"] else math.inf

    def of(self, command: int) -> list[Exchange]:
        return [exchange for exchange in self.exchanges if exchange.request.command == command]
